package dev.currant.simulation.check;

/** Ends a run at the moment at which a check fails. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Violation(String checkName, String details) {
    super(checkName + ": " + details, null, false, false);
  }
}
