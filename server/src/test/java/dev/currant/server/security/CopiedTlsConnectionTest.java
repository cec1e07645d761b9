package dev.currant.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;

/** Two clients with the same random numbers and the same input are copies of one connection. */
final class CopiedTlsConnectionTest {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int RECORD_HEADER_BYTES = 5;
  private static final int MESSAGE_BYTES = 32;

  private final ClusterSecret secret = new ClusterSecret(SecretFiles.createRandomKey());

  /** An expected failure: see journal/bug-155-repeated-nonces.md. */
  @Test
  void knownIssueCopiesOfAConnectionShareTheirKeyStream() throws Exception {
    SSLEngine original = createEngine(/* isClient= */ true);
    SSLEngine copy = createEngine(/* isClient= */ true);
    SSLEngine server = createEngine(/* isClient= */ false);
    readRecords(server, writeRecords(original));
    var _ = writeRecords(copy);
    ByteBuffer serverRecords = writeRecords(server);
    for (SSLEngine client : List.of(original, copy)) {
      // An engine decrypts in place.
      readRecords(client, ByteBuffer.allocate(BUFFER_BYTES).put(serverRecords.duplicate()).flip());
      var _ = writeRecords(client);
    }

    assertThat(recoverKeyStream(original, (byte) 1)).isEqualTo(recoverKeyStream(copy, (byte) 2));
  }

  /** Encrypts a message of {@code messageByte}s. */
  private static byte[] recoverKeyStream(SSLEngine client, byte messageByte) throws SSLException {
    byte[] message = new byte[MESSAGE_BYTES];
    Arrays.fill(message, messageByte);
    ByteBuffer record = ByteBuffer.allocate(BUFFER_BYTES);
    assertThat(client.wrap(ByteBuffer.wrap(message), record).bytesConsumed())
        .isEqualTo(MESSAGE_BYTES);

    for (int index = 0; index < MESSAGE_BYTES; index++) {
      message[index] ^= record.get(RECORD_HEADER_BYTES + index);
    }
    return message;
  }

  private SSLEngine createEngine(boolean isClient) throws Exception {
    SecureRandom random = SecureRandom.getInstance("SHA1PRNG");
    random.setSeed(isClient ? 1 : 2);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        new KeyManager[] {new PeerKeyManager(secret, PeerKeyManager.createKeyPair())},
        new TrustManager[] {new PeerTrustManager(List.of(secret))},
        random);
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.beginHandshake();
    return engine;
  }

  private static void readRecords(SSLEngine receiver, ByteBuffer records) throws SSLException {
    while (records.hasRemaining()) {
      if (receiver.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        // The receiver of a ServerHello sends a ChangeCipherSpec, which TLS 1.3 ignores.
        receiver.wrap(ByteBuffer.allocate(0), ByteBuffer.allocate(BUFFER_BYTES));
      }
      assertThat(receiver.unwrap(records, ByteBuffer.allocate(BUFFER_BYTES)).bytesConsumed())
          .isPositive();
      for (Runnable task; (task = receiver.getDelegatedTask()) != null; ) {
        task.run();
      }
    }
  }

  private static ByteBuffer writeRecords(SSLEngine engine) throws SSLException {
    ByteBuffer records = ByteBuffer.allocate(BUFFER_BYTES);
    while (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
      engine.wrap(ByteBuffer.allocate(0), records);
    }
    return records.flip();
  }
}
