package dev.currant.client.internal.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyHashSetTest {
  @Test
  void agreesWithHashSetUnderCollisions() {
    KeyHashSet hashes = new KeyHashSet(15);
    Set<Long> expected = new HashSet<>();
    Random random = new Random(1);
    for (int step = 0; step < 100_000; step++) {
      long hash =
          Long.MIN_VALUE | (long) random.nextInt(5) << Integer.SIZE | (28 + random.nextInt(8));
      if (expected.size() < 15 && random.nextBoolean()) {
        assertThat(hashes.addHash(hash)).isEqualTo(expected.add(hash));
      } else if (expected.remove(hash)) {
        hashes.removeHash(hash);
      }
    }
  }
}
