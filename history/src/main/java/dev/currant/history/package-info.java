/**
 * Checks Currant's promises against what clients sent and received, and nothing else.
 *
 * <p>Add completed operations to an {@link dev.currant.history.OperationBuffer}, pass it to {@link
 * dev.currant.history.HistoryChecker#addOperations}, and call {@link
 * dev.currant.history.HistoryChecker#finishCheck}. All times come from one clock.
 */
package dev.currant.history;
