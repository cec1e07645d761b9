package dev.currant.server.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.TestClient;
import dev.currant.storage.cache.KeyPrefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeyAnnouncerTest implements KeyPrefetcher {
  private final KeyAnnouncer announcer = new KeyAnnouncer();
  private final List<String> keys = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "GET item:000000001, item:000000001",
    "get k, k",
    "TAG 12 CGET k SESSION token DEADLINE 100 CLOCK 5, k",
    "SET k v, ''",
    "TAG 12 PING, ''"
  })
  void findsTheKeyOfARead(String command, String expectedKey) {
    byte[] input = ("xy" + TestClient.encodeCommand(command.split(" ", -1))).getBytes(ISO_8859_1);

    announcer.announceKey(input, 2, input.length, this);

    assertThat(String.join(",", keys)).isEqualTo(expectedKey);
  }

  @Test
  void truncatedAndCorruptInputStaysWithinItsBuffer() {
    byte[] command = TestClient.encodeCommand("TAG", "1", "CGET", "key").getBytes(ISO_8859_1);
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] input = Arrays.copyOf(command, 1 + random.nextInt(command.length));
      input[random.nextInt(input.length)] = (byte) random.nextInt();
      announcer.announceKey(input, 0, input.length, this);
    }

    assertThat(keys).contains("key");
  }

  @Override
  public void addKey(byte[] keyBuffer, int keyOffset, int keyLength) {
    keys.add(new String(keyBuffer, keyOffset, keyLength, ISO_8859_1));
  }

  @Override
  public void prefetchRows() {}
}
