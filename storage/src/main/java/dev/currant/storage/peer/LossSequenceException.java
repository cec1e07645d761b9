package dev.currant.storage.peer;

import java.io.IOException;

/** A voter of a move's source has another loss sequence than the request for its rows. */
final class LossSequenceException extends IOException {
  private static final long serialVersionUID = 1;

  final int donorSequence;

  LossSequenceException(int donorSequence) {
    super("the donor has loss sequence " + donorSequence);
    this.donorSequence = donorSequence;
  }
}
