package dev.currant.transfer;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Computes SHA-256 digests as hexadecimal text. */
final class Digests {
  private Digests() {}

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new AssertionError("every Java platform has SHA-256", exception);
    }
  }

  static String digestBytes(byte[] bytes) {
    return HexFormat.of().formatHex(createDigest().digest(bytes));
  }

  /** Returns the digest of the input so far. {@code digest} can take more input afterwards. */
  static String formatCurrentDigest(MessageDigest digest) {
    try {
      return HexFormat.of().formatHex(((MessageDigest) digest.clone()).digest());
    } catch (CloneNotSupportedException exception) {
      throw new AssertionError("the JDK's SHA-256 is cloneable", exception);
    }
  }

  /** Leaves standard input open and at its offset, which the row reader shares. */
  static String digestFile(Path file) throws IOException {
    if (ProgressDisplay.isStandardInput(file)) {
      return digestChannel(new FileInputStream(FileDescriptor.in).getChannel());
    }
    try (FileChannel channel = FileChannel.open(file)) {
      return digestChannel(channel);
    }
  }

  private static String digestChannel(FileChannel channel) throws IOException {
    long offset = channel.position();
    MessageDigest digest = createDigest();
    new DigestInputStream(Channels.newInputStream(channel.position(0)), digest)
        .transferTo(OutputStream.nullOutputStream());
    channel.position(offset);
    return formatCurrentDigest(digest);
  }
}
