// An LD_PRELOAD library. While $SLOW_DISK_DIRECTORY has a file named after the process id, each
// flush takes 100 to 300 ms longer, and each positional read 20 ms, even from the page cache.
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static char marker_path[PATH_MAX];

__attribute__((constructor)) static void build_marker_path(void) {
  snprintf(marker_path, sizeof marker_path, "%s/%d", getenv("SLOW_DISK_DIRECTORY"), getpid());
}

static void delay_if_marked(int min_millis, int max_millis) {
  if (!access(marker_path, F_OK)) {
    usleep(1000 * (min_millis + random() % (max_millis - min_millis + 1)));
  }
}

int fsync(int descriptor) {
  delay_if_marked(100, 300);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_if_marked(100, 300);
  return syscall(SYS_fdatasync, descriptor);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  delay_if_marked(20, 20);
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  return pread(descriptor, buffer, length, offset);
}
