package dev.currant.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Generates valid and malformed commands whose replies do not depend on their timing. */
final class RandomCommands {
  /** Lowercase words are placeholders, and {@code *} repeats the next one up to three times. */
  static final List<String> TEMPLATES =
      List.of(
          """
          GET key, MGET key * key, EXISTS key * key, STRLEN key, TYPE key, DEL key * key, \
          MSET key value key value, SET key value, SET key value * setoption, \
          SET key value setoption setoption, SETNX key value, GETSET key value, GETDEL key, \
          DELIFEQ key value, INCR key, DECR key, INCRBY key value, DECRBY key value, \
          SETEX key ex value, PSETEX key px value, GETEX key * getoption, PERSIST key, TTL key, \
          PTTL key, EXPIRE key ex * condition, PEXPIRE key px * condition, \
          EXPIREAT key exat * condition, PEXPIREAT key pxat * condition, HSET key pair * pair, \
          HMSET key pair * pair, HSETNX key pair, HDEL key field * field, HINCRBY key pair, \
          HGET key field, HMGET key field * field, HGETALL key, HEXISTS key field, HLEN key, \
          HKEYS key, HVALS key, KEYS pattern\
          """
              .split(", ", -1));

  private final SplittableRandom random;
  private final List<String> keys;
  private int ttlCount;

  RandomCommands(long seed, List<String> keys) {
    this.random = new SplittableRandom(seed);
    this.keys = keys;
  }

  List<String[]> generatePipeline() {
    List<String[]> commands = new ArrayList<>();
    for (int count = 1 << random.nextInt(8); count > 0; count--) {
      List<String> words = new ArrayList<>();
      expandTemplate(TEMPLATES.get(random.nextInt(TEMPLATES.size())), words);
      switch (random.nextInt(50)) {
        case 0 -> words.removeLast();
        case 1 -> words.add("extra");
        case 2 -> words.replaceAll(word -> word.toLowerCase(Locale.ROOT));
        default -> {}
      }
      commands.add(words.toArray(String[]::new));
    }
    return commands;
  }

  private void expandTemplate(String template, List<String> words) {
    int repeatCount = 1;
    for (String word : template.split(" ", -1)) {
      for (int index = 0; index < repeatCount && !word.equals("*"); index++) {
        expandWord(word, words);
      }
      repeatCount = word.equals("*") ? random.nextInt(1 + random.nextInt(1, 4)) : 1;
    }
  }

  private void expandWord(String word, List<String> words) {
    switch (word) {
      case "pair" -> expandTemplate("field value", words);
      case "expiry" ->
          expandTemplate(chooseText("EX ex", "PX px", "EXAT exat", "PXAT pxat"), words);
      case "setoption" ->
          expandTemplate(chooseText("NX", "XX", "IFEQ value", "GET", "KEEPTTL", "expiry"), words);
      case "getoption" ->
          expandTemplate(chooseText("expiry", "expiry", "PERSIST", "setoption"), words);
      case "condition" -> words.add(chooseText("NX", "XX", "GT", "LT"));
      case "key" -> words.add(keys.get(random.nextInt(keys.size())));
      case "field" -> words.add(chooseText("", "a", "ab", "\u00ff", "f".repeat(200)));
      case "pattern" -> words.add(chooseText("*", "first*", "[^f]*", "?????d*", "missing"));
      case "value" ->
          words.add(random.nextInt(3) > 0 ? chooseText("0", "1", "-1", "2") : generateEdgeValue());
      case "ex", "px", "exat", "pxat" -> words.add(generateExpiry(word));
      default -> words.add(word);
    }
  }

  private String generateEdgeValue() {
    return chooseText(
        "",
        "text\r\n\0",
        "01",
        "+1",
        "-0",
        " 1",
        "1.0",
        "9223372036854775807",
        "-9223372036854775808",
        "-9223372036854775807",
        "9223372036854775808",
        "v".repeat(5000));
  }

  /** Relative deadlines are at least 1,000 s apart, and all precede the absolute ones. */
  private String generateExpiry(String option) {
    boolean isAbsolute = option.endsWith("at");
    if (random.nextInt(6) == 0) {
      return chooseText(
          "0", "-5", isAbsolute ? "7" : "x", "9223372036854775807", "-9223372036854775808");
    }
    long seconds =
        isAbsolute
            ? 1_000_000_000_000L + 1000L * random.nextInt(3)
            : 1000 * (1_000_000L * random.nextInt(100) + ++ttlCount);
    return Long.toString(option.startsWith("p") ? 1000 * seconds : seconds);
  }

  private String chooseText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
