package dev.currant.storage.rows;

import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A random token that the database and the log directory share. It changes whenever the database
 * gets rows that bypass the log, so a database that has lost such rows no longer matches its log.
 * The database is written first, and also keeps the previous token for a crash between the two
 * writes. Thread-safe.
 */
public final class LogBinding {
  private static final String FILE_NAME = "rows-token";
  private static final int TOKEN_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final RowDatabase database;

  /** The current and the previous token. Zeros stand for an absent token. */
  private byte[] storedTokens;

  private @Nullable Path tokenFile;

  LogBinding(RowDatabase database) throws IOException {
    this.database = database;
    byte[] stored = database.readBytes(Metadata.LOG_TOKENS);
    storedTokens = stored == null ? new byte[2 * TOKEN_BYTES] : stored;
  }

  /** Returns whether the database has every unlogged row on which that log relies. */
  public synchronized boolean matchesLog(Path logDirectory) {
    byte[] logToken = readToken(logDirectory);
    return Arrays.equals(logToken, getCurrentToken())
        || Arrays.equals(logToken, Arrays.copyOfRange(storedTokens, TOKEN_BYTES, 2 * TOKEN_BYTES));
  }

  /** Writes the current token to a log directory that relies on no row which the database lacks. */
  public synchronized void copyToken(Path logDirectory) throws IOException {
    if (!Arrays.equals(readToken(logDirectory), getCurrentToken())) {
      DurableFiles.writeFileAtomically(logDirectory.resolve(FILE_NAME), getCurrentToken());
    }
  }

  /** Call this after the recovery. It gives a database without a token its first one. */
  public synchronized void bindLog(Path logDirectory) throws IOException {
    copyToken(logDirectory);
    tokenFile = logDirectory.resolve(FILE_NAME);
    if (Arrays.equals(getCurrentToken(), new byte[TOKEN_BYTES])) {
      flushUnloggedRows();
    }
  }

  /** Makes the database durable with a new token. During the recovery, all rows are logged. */
  synchronized void flushUnloggedRows() throws IOException {
    if (tokenFile == null) {
      database.flushMemtables();
      return;
    }
    byte[] token = new byte[TOKEN_BYTES];
    RANDOM.nextBytes(token);
    byte[] tokens = ByteBuffer.allocate(2 * TOKEN_BYTES).put(token).put(getCurrentToken()).array();
    database.writeBytes(Metadata.LOG_TOKENS, tokens);
    database.flushMemtables();
    try {
      DurableFiles.writeFileAtomically(tokenFile, token);
    } catch (IOException error) {
      throw database.reportFailure(error);
    }
    storedTokens = tokens;
  }

  private byte[] getCurrentToken() {
    return Arrays.copyOf(storedTokens, TOKEN_BYTES);
  }

  /** An unreadable file yields a value that equals no token. */
  private static byte[] readToken(Path logDirectory) {
    try {
      return Files.readAllBytes(logDirectory.resolve(FILE_NAME));
    } catch (IOException error) {
      return new byte[error instanceof NoSuchFileException ? TOKEN_BYTES : 0];
    }
  }
}
