// An LD_PRELOAD library that makes system calls fail, as selected by environment variables:
//   FAIL_IO_URING       if set, io_uring_enter returns EAGAIN
//   FAIL_THREAD_PARENT  pthread_create returns EAGAIN on threads whose name starts with this
//   FAIL_READ_PATH      pread of this file returns EIO if its range includes FAIL_READ_OFFSET
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void install_filter(void) {
  struct sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_enter, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog program = {sizeof instructions / sizeof *instructions, instructions};
  if (getenv("FAIL_IO_URING") && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
                                  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program))) {
    abort();
  }
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*routine)(void *),
                   void *argument) {
  const char *prefix = getenv("FAIL_THREAD_PARENT");
  char name[16];
  if (prefix && !prctl(PR_GET_NAME, name) && !strncmp(name, prefix, strlen(prefix))) {
    return EAGAIN;
  }
  __typeof__(pthread_create) *create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return create_thread(thread, attributes, routine, argument);
}

static int is_unreadable(int descriptor, size_t length, off_t offset) {
  const char *failing_path = getenv("FAIL_READ_PATH");
  if (!failing_path || (size_t)(atol(getenv("FAIL_READ_OFFSET")) - offset) >= length) {
    return 0;
  }
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && !strcmp(path, failing_path);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  if (is_unreadable(descriptor, length, offset)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  return pread(descriptor, buffer, length, offset);
}
