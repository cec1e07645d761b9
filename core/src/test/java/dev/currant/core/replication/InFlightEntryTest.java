package dev.currant.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InFlightEntryTest {
  @Test
  void entryThatStaysPendingForgetsAbandonedWaiters() {
    InFlightEntry inFlight = new InFlightEntry(new Entry(new byte[1], null, 1), 0);
    List<String> notifiedWaiters = new ArrayList<>();
    inFlight.awaitVisibility(() -> notifiedWaiters.add("waiting"), () -> false);
    for (int index = 0; index < 10_000; index++) {
      inFlight.awaitVisibility(() -> notifiedWaiters.add("abandoned"), () -> true);
    }

    inFlight.runVisibilityWaiters();

    assertThat(notifiedWaiters).contains("waiting").hasSizeLessThan(100);
  }
}
