package dev.currant.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.OpenSsl;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * BoringSSL's server settings and key material, which are freed once no {@link TlsSession} refers
 * to them. Thread-safe. See journal/native-tls.md.
 */
final class TlsContext {
  private static final Cleaner CLEANER = Cleaner.create();

  /** BoringSSL's ciphers for TLS 1.3 are fixed: AES-GCM and ChaCha20-Poly1305. */
  private static final String TLS_1_2_CIPHERS =
      "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256";

  private static final List<String> KEY_EXCHANGE_GROUPS =
      List.of("X25519", "P-256", "P-384", "P-521");

  private final long contextPointer;
  private final long chainPointer;
  private final long keyPointer;

  TlsContext(TlsIdentity identity) throws GeneralSecurityException {
    OpenSsl.ensureAvailability();
    try {
      contextPointer =
          registerPointer(
              SSLContext.make(SSL.SSL_PROTOCOL_ALL, SSL.SSL_MODE_SERVER), SSLContext::free);
      // The server's order of groups: a handshake with P-384 costs several times one with X25519.
      SSLContext.setOptions(
          contextPointer,
          SSL.SSL_OP_NO_TLSv1 | SSL.SSL_OP_NO_TLSv1_1 | SSL.SSL_OP_CIPHER_SERVER_PREFERENCE);
      SSLContext.setCipherSuite(contextPointer, TLS_1_2_CIPHERS, /* tlsv13= */ false);
      SSLContext.setCurvesList(contextPointer, KEY_EXCHANGE_GROUPS.toArray(String[]::new));
      // Resumption uses tickets, which cost the node no memory.
      SSLContext.setSessionCacheMode(contextPointer, SSL.SSL_SESS_CACHE_OFF);
      chainPointer =
          registerPointer(
              parsePem(identity.encodeChain(), SSL::parseX509Chain), SSL::freeX509Chain);
      keyPointer =
          registerPointer(
              parsePem(identity.encodeKey(), bio -> SSL.parsePrivateKey(bio, null)),
              SSL::freePrivateKey);
    } catch (Exception exception) {
      throw new GeneralSecurityException(exception.getMessage(), exception);
    }
    // BoringSSL checks the key material only when a session takes it.
    SSL.freeSSL(createSessionPointer());
  }

  /** The caller must free the result, and keep this object reachable until then. */
  long createSessionPointer() throws GeneralSecurityException {
    long sessionPointer = SSL.newSSL(contextPointer, /* server= */ true);
    try {
      SSL.setKeyMaterial(sessionPointer, chainPointer, keyPointer);
      return sessionPointer;
    } catch (Exception exception) {
      SSL.freeSSL(sessionPointer);
      throw new GeneralSecurityException(exception.getMessage(), exception);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private long registerPointer(long pointer, LongConsumer destructor) {
    CLEANER.register(this, () -> destructor.accept(pointer));
    return pointer;
  }

  private static long parsePem(String text, PemParser parser) throws Exception {
    long bioPointer = SSL.newMemBIO();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocateFrom(text, US_ASCII);
      SSL.bioWrite(bioPointer, bytes.address(), text.length());
      return parser.parseBio(bioPointer);
    } finally {
      SSL.freeBIO(bioPointer);
    }
  }

  private interface PemParser {
    long parseBio(long bioPointer) throws Exception;
  }
}
