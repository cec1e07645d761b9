package dev.currant.server.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port. The text form is {@code host:port}, or {@code [host]:port} for IPv6. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;
  private static final Pattern TEXT_FORM =
      Pattern.compile("(?:([\\w.-]+)|\\[([\\w:.%]+)]):(\\d{1,5})");

  public Address {
    if (port < 1 || port > MAX_PORT) {
      throw new ConfigException(
          "port of %s is %d; it must be from 1 to %d".formatted(host, port, MAX_PORT));
    }
  }

  public static Address parseAddress(String text) {
    Matcher matcher = TEXT_FORM.matcher(text.strip());
    if (!matcher.matches()) {
      throw new ConfigException("address '%s' must have the form host:port".formatted(text));
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host, Integer.parseInt(matcher.group(3)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
