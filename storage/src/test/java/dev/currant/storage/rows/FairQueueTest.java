package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  @Test
  void lateClientWaitsForOneItemOfEachOther() {
    FairQueue<String> queue = new FairQueue<>();
    Stream.of("a1", "a2", "a3", "b1", "b2", "c1")
        .forEach(item -> queue.addItem(item.charAt(0), item));
    assertThat(Stream.generate(() -> queue.removeNextItem(_ -> false)).limit(6))
        .containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
  }

  @Test
  void turnsUntilEmptyDependOnTheOwnItemsAndTheClientCount() {
    FairQueue<String> queue = new FairQueue<>();
    Stream.of("a1", "a2", "a3", "a4", "b1", "b2")
        .forEach(item -> queue.addItem(item.charAt(0), item));
    assertThat(queue.countTurnsUntilEmpty('b')).isEqualTo(4);
    assertThat(queue.countTurnsUntilEmpty('c')).isZero();
  }

  @Test
  void expiredItemsDoNotEndTheirClientsTurn() {
    FairQueue<String> queue = new FairQueue<>();
    Stream.of("a-", "a-", "a1", "a2", "b1").forEach(item -> queue.addItem(item.charAt(0), item));
    assertThat(Stream.generate(() -> queue.removeNextItem(item -> item.endsWith("-"))).limit(5))
        .containsExactly("a-", "a-", "a1", "b1", "a2");
  }
}
