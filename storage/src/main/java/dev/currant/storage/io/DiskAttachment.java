package dev.currant.storage.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Identifies one attachment of a disk to this host, which Linux numbers as {@code diskseq}. */
public final class DiskAttachment {
  private DiskAttachment() {}

  /**
   * Returns a nonzero hash that changes when the disk of {@code directory} is detached or replaced.
   * Without {@code diskseq}, as before Linux 5.15, it covers only the device number.
   */
  public static long readAttachmentHash(Path directory, Path sysDirectory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    // The layout of dev_t, as in makedev(3).
    long major = ((device >>> 8) & 0xfff) | ((device >>> 32) & 0xfffff000L);
    long minor = (device & 0xff) | ((device >>> 12) & 0xffffff00L);
    String deviceName = major + ":" + minor;
    Path deviceDirectory = sysDirectory.resolve("dev/block").resolve(deviceName);
    StringBuilder text = new StringBuilder(deviceName);
    // A partition has the number in its parent directory.
    for (String name : List.of("diskseq", "../diskseq")) {
      if (Files.exists(deviceDirectory.resolve(name))) {
        text.append(' ').append(Files.readString(deviceDirectory.resolve(name)));
      }
    }
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).getMostSignificantBits();
  }
}
