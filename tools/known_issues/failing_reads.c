/* Fails each pread64 of a path that contains FAILING_PATH_PART with EIO, while the file
   OUTAGE_FLAG_FILE exists. No stored byte changes. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
  const char *part = getenv("FAILING_PATH_PART"), *flag = getenv("OUTAGE_FLAG_FILE");
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (part && flag && !access(flag, F_OK) && readlink(link, path, sizeof path - 1) > 0
      && strstr(path, part)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, count, offset);
}
