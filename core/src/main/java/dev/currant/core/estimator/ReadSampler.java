package dev.currant.core.estimator;

import java.util.Arrays;

/** Passes a random sample of one reader's keys to the {@link Forecaster}. Owned by that reader. */
public final class ReadSampler {
  private final Forecaster forecaster;
  private int remainingReadCount = 1;
  private int randomState = 1;

  ReadSampler(Forecaster forecaster) {
    this.forecaster = forecaster;
  }

  public void observeRead(byte[] keyBuffer, int keyOffset, int keyLength) {
    if (--remainingReadCount == 0) {
      sampleKey(Arrays.copyOfRange(keyBuffer, keyOffset, keyOffset + keyLength));
    }
  }

  /** The stride varies, or it could select the same position of every page. */
  private void sampleKey(byte[] key) {
    int stride = forecaster.addSample(key);
    randomState = randomState * 1_664_525 + 1_013_904_223;
    remainingReadCount = stride / 2 + (randomState >>> 8) % stride + 1;
  }
}
