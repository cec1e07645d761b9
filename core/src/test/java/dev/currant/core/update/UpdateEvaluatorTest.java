package dev.currant.core.update;

import static dev.currant.core.update.KeyState.NO_DEADLINE;
import static dev.currant.core.update.KeyState.NO_SEQUENCE;
import static dev.currant.core.update.Update.Replace.ANY_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.ThreadMXBean;
import dev.currant.core.update.Update.Condition;
import dev.currant.core.update.UpdateReply.Status;
import dev.currant.protocol.HashCodec;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Covers what Valkey lacks. The server's {@code ValkeyComparisonTest} covers the rest. */
class UpdateEvaluatorTest {
  private static final long STAMP_MILLIS = 1_800_000_000_000L;
  private static final long STAMP = STAMP_MILLIS * 1_000_000;
  private static final long BASE_VERSION = 8;

  @Test
  void minimumStopsDecrementsAtZero() {
    UpdateEvaluator evaluator = createEvaluator("2", NO_DEADLINE, NO_SEQUENCE);
    Update decrement = new Update.Increment(null, -1, 0, 5);

    assertThat(evaluator.evaluateIfUnchanged(decrement)).isNull();
    assertThat(evaluator.isChanged()).isFalse();
    assertThat(evaluator.applyUpdate(decrement, 16))
        .isEqualTo(new UpdateReply(16, Status.APPLIED, 1, null));
    assertThat(evaluator.applyUpdate(decrement, 24).number()).isZero();
    assertThat(evaluator.applyUpdate(decrement, 32))
        .isEqualTo(new UpdateReply(24, Status.BELOW_MINIMUM, 0, null));
    assertThat(evaluator.applyUpdate(new Update.Increment(null, 6, 0, 5), 40).status())
        .isEqualTo(Status.ABOVE_MAXIMUM);
    assertThat(evaluator.getState().value()).isEqualTo(encodeText("0"));
  }

  @Test
  void onlyTheFirstOfTwoWritesWithOneExpectedVersionApplies() {
    UpdateEvaluator evaluator = createEvaluator("old", NO_DEADLINE, NO_SEQUENCE);
    Update update = createReplace("new", BASE_VERSION, NO_SEQUENCE);

    assertThat(evaluator.applyUpdate(update, 16).status()).isEqualTo(Status.APPLIED);
    assertThat(evaluator.applyUpdate(update, 24).status()).isEqualTo(Status.VERSION_MISMATCH);
  }

  @Test
  void expiredBaseKeepsOnlyItsSequenceNumber() {
    UpdateEvaluator evaluator = createEvaluator("7", STAMP_MILLIS, 5);

    assertThat(evaluator.isChanged()).isTrue();
    assertThat(evaluator.getState())
        .isEqualTo(new KeyState(null, false, NO_DEADLINE, 5, STAMP, BASE_VERSION));
    assertThat(createEvaluator("7", STAMP_MILLIS + 1, 5).isChanged()).isFalse();
  }

  @Test
  void onlyReplacementWithoutSequenceClearsTheSequenceNumber() {
    UpdateEvaluator evaluator = createEvaluator("1", NO_DEADLINE, NO_SEQUENCE);

    assertThat(evaluator.applyUpdate(createReplace(null, ANY_VERSION, 0), 16).isApplied()).isTrue();
    evaluator.applyUpdate(new Update.Increment(null, 1), 24);
    evaluator.applyUpdate(new Update.Expire(new Expiry(Expiry.Kind.RELATIVE, 0), 0, false), 32);
    assertThat(evaluator.applyUpdate(createReplace("late", ANY_VERSION, 0), 40).status())
        .isEqualTo(Status.SEQUENCE_NOT_ABOVE);

    evaluator.applyUpdate(createReplace("plain", ANY_VERSION, NO_SEQUENCE), 48);
    assertThat(evaluator.getState().sequence()).isEqualTo(NO_SEQUENCE);
  }

  @Test
  void storeAppliesUnlessABlindWriteFollowedItsBound() {
    UpdateEvaluator evaluator = createEvaluator("7", STAMP_MILLIS + 1, 5);
    byte[] hash = {1, 'f', 1, 'v'};
    Update store = new Update.Store(hash, KeyAttributes.parseText("hash"), BASE_VERSION);
    evaluator.applyUpdate(new Update.Increment(null, 1), 16);
    evaluator.applyUpdate(createReplace("compared", 16, NO_SEQUENCE), 24);

    assertThat(evaluator.applyUpdate(store, 32).isApplied()).isTrue();
    assertThat(evaluator.getState())
        .usingRecursiveComparison()
        .isEqualTo(new KeyState(hash, true, NO_DEADLINE, NO_SEQUENCE, 32, 32));
    assertThat(evaluator.applyUpdate(store, 40).isApplied()).isFalse();
    evaluator.applyUpdate(createReplace("blind", ANY_VERSION, 9), 48);
    assertThat(evaluator.getState().blindWriteVersion()).isEqualTo(48);
  }

  @Test
  void hashGrowsExactlyToTheValueLimit() {
    UpdateEvaluator evaluator = createEvaluator(null, NO_DEADLINE, NO_SEQUENCE);
    evaluator.applyUpdate(createFieldWrite("a", Limits.MAX_VALUE_BYTES - 137), 16);
    evaluator.applyUpdate(createFieldWrite("c", 1), 24);
    evaluator.applyUpdate(createFieldWrite("b", 1), 32);
    evaluator.applyUpdate(new Update.DeleteFields(List.of(encodeText("c"))), 40);

    assertThat(evaluator.applyUpdate(createFieldWrite("b", 128), 48).isApplied()).isTrue();
    assertThat(evaluator.applyUpdate(createFieldWrite("b", 129), 56))
        .isEqualTo(new UpdateReply(48, Status.HASH_TOO_LARGE, Limits.MAX_VALUE_BYTES + 1, null));
    byte[] encoded = evaluator.getState().value();
    assertThat(encoded).hasSize(Limits.MAX_VALUE_BYTES);
    assertThat(HashCodec.decodeFields(encoded).get(encodeText("b"))).hasSize(128);
  }

  /** Bug 2300: a TTL of 0 or -1 in the reply would stand for no deadline. */
  @Test
  void readOfAKeyWhoseDeadlineIsNotReachedYetHasAPositiveTtl() {
    for (long ageMillis = 0; ageMillis < 3; ageMillis++) {
      UpdateEvaluator evaluator = createEvaluator("v", NO_DEADLINE, NO_SEQUENCE);
      evaluator.setReachedUnixMillis(STAMP_MILLIS - 10);
      Expiry expiry = new Expiry(Expiry.Kind.ABSOLUTE, STAMP_MILLIS - ageMillis);
      var _ = evaluator.applyUpdate(new Update.Expire(expiry, 0, false), STAMP);

      assertThat(evaluator.applyUpdate(new Update.Read(List.of()), STAMP).number()).isOne();
    }
  }

  @Test
  void randomFieldUpdatesMatchAMapOfTheFields() {
    SplittableRandom random = new SplittableRandom(1);
    SortedMap<byte[], byte[]> expected = HashCodec.createFieldMap();
    KeyState state = createEvaluator("", STAMP_MILLIS, NO_SEQUENCE).getState();
    for (int batchIndex = 0; batchIndex < 500; batchIndex++) {
      UpdateEvaluator evaluator = new UpdateEvaluator(state, STAMP, STAMP_MILLIS);
      int nameCount = batchIndex < 250 ? 3 : 60;
      for (int count = random.nextInt(8); count > 0; count--) {
        byte[] name = encodeText("f".repeat(random.nextInt(2) * 130) + random.nextInt(nameCount));
        byte[] value = encodeText("v".repeat(random.nextInt(3) * 100));
        boolean deletes = random.nextInt(3) == 0;
        Update update =
            deletes
                ? new Update.DeleteFields(List.of(name, name))
                : new Update.SetFields(List.of(name, name, name, value), false);
        boolean existed = (deletes ? expected.remove(name) : expected.put(name, value)) != null;

        assertThat(evaluator.applyUpdate(update, STAMP).number())
            .isEqualTo(existed == deletes ? 1 : 0);
      }
      state = evaluator.getState();
      assertThat(state.value())
          .isEqualTo(expected.isEmpty() ? null : HashCodec.encodeFields(expected));
    }
  }

  /** Objects for each field took the replica thread tens of milliseconds for each evaluation. */
  @Test
  void updateOfAWideHashAllocatesNoObjectPerField() {
    UpdateEvaluator builder = createEvaluator("", STAMP_MILLIS, NO_SEQUENCE);
    for (int index = 0; index < 100_000; index++) {
      builder.applyUpdate(createFieldWrite("" + index, 0), STAMP);
    }
    KeyState base = builder.getState();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    UpdateEvaluator evaluator = new UpdateEvaluator(base, STAMP, STAMP_MILLIS);
    evaluator.applyUpdate(new Update.Increment(encodeText("stock"), 1), STAMP);

    assertThat(evaluator.getState().isHash()).isTrue();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4_000_000);
  }

  @Test
  void codecRestoresEveryUpdateAndRejectsEveryTruncation() {
    Expiry expiry = new Expiry(Expiry.Kind.ABSOLUTE, 9);
    List<Update> updates =
        List.of(
            new Update.Replace(
                encodeText(""), Condition.EQUAL, encodeText("x"), true, expiry, 3, 4),
            createReplace(null, ANY_VERSION, NO_SEQUENCE),
            new Update.Increment(encodeText("stock"), -1, 0, 7),
            new Update.Expire(expiry, Update.Expire.IF_EARLIER, true),
            createFieldWrite("a", 3),
            new Update.Read(List.of(encodeText("a"))),
            new Update.Store(
                encodeText("row"), KeyAttributes.parseText("deadline=5 sequence=6"), 7),
            new Update.DeleteFields(List.of(encodeText("a"), encodeText("b"))));
    byte[] encoded = UpdateCodec.encodeUpdates(updates);

    ByteBuffer buffer = ByteBuffer.wrap(encoded);
    assertThat(UpdateCodec.decodeUpdates(buffer)).usingRecursiveComparison().isEqualTo(updates);
    assertThat(buffer.hasRemaining()).isFalse();
    for (int length = 0; length < encoded.length; length++) {
      ByteBuffer truncated = ByteBuffer.wrap(encoded, 0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> UpdateCodec.decodeUpdates(truncated));
    }
  }

  @Test
  void codecRejectsAValueAboveTheLimit() {
    byte[] valid = UpdateCodec.encodeUpdates(List.of(createReplace("", ANY_VERSION, NO_SEQUENCE)));
    int lengthOffset = Integer.BYTES + 1;
    int valueOffset = lengthOffset + Integer.BYTES;
    int valueBytes = Limits.MAX_VALUE_BYTES + 1;
    ByteBuffer oversized =
        ByteBuffer.allocate(valid.length + valueBytes)
            .put(valid, 0, lengthOffset)
            .putInt(valueBytes)
            .put(new byte[valueBytes])
            .put(valid, valueOffset, valid.length - valueOffset)
            .flip();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> UpdateCodec.decodeUpdates(oversized))
        .withMessageContaining("the value has 1048577 bytes");
  }

  @Test
  void codecEncodesSharedReplyValueOnce() {
    List<UpdateReply> replies =
        Collections.nCopies(10, new UpdateReply(8, Status.SKIPPED, -3, new byte[1000]));
    byte[] encoded = UpdateCodec.encodeReplies(replies);

    assertThat(encoded.length).isLessThan(2000);
    assertThat(UpdateCodec.decodeReplies(ByteBuffer.wrap(encoded)))
        .usingRecursiveComparison()
        .isEqualTo(replies);
  }

  private static UpdateEvaluator createEvaluator(String value, long deadlineMillis, long sequence) {
    return new UpdateEvaluator(
        new KeyState(
            encodeText(value), false, deadlineMillis, sequence, BASE_VERSION, BASE_VERSION),
        STAMP,
        STAMP / 1_000_000);
  }

  private static Update createReplace(String value, long expectedVersion, long sequence) {
    return new Update.Replace(
        encodeText(value), Condition.ALWAYS, null, false, Expiry.NONE, expectedVersion, sequence);
  }

  private static Update createFieldWrite(String name, int valueLength) {
    return new Update.SetFields(List.of(encodeText(name), new byte[valueLength]), false);
  }

  private static byte[] encodeText(String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }
}
