/**
 * The outcome of a request for one key: OK, REJECTED (a false condition), LOST (a connection error
 * after sending), UNSENT, or an error code. A version of -1 means that the reply has none.
 */
record Result(String outcome, String value, long version, double confidence, String path) {
  static final String NIL = "nil";

  static Result createSuccess(Object value, long version) {
    return new Result("OK", value == null ? NIL : value.toString(), version, 1, "-");
  }

  static Result createFailure(String outcome) {
    return new Result(outcome, "-", -1, 0, "-");
  }

  boolean isSuccess() {
    return outcome.equals("OK");
  }
}
