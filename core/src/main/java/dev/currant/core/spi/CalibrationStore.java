package dev.currant.core.spi;

/**
 * Keeps what the estimator has learned across restarts. The data is advisory: without it, stated
 * confidences are less precise until they have been learned again.
 */
public interface CalibrationStore {
  /** Keeps nothing. */
  CalibrationStore NONE =
      new CalibrationStore() {
        @Override
        public byte[] getInitialState() {
          return new byte[0];
        }

        @Override
        public void saveState(byte[] state) {}
      };

  /** Returns the last state that was saved before this start, or an empty array. */
  byte[] getInitialState();

  /** Starts to replace the saved state. Never waits for the disk. */
  void saveState(byte[] state);
}
