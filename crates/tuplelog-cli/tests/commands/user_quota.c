/* Preloaded into a server, this models a user quota on a file system without fallocate: a write that
   would allocate more than USER_QUOTA_BYTES in its store fails with EDQUOT, and statvfs is unaware. */

#define _GNU_SOURCE
#include <errno.h>
#include <ftw.h>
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

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long long allocated_bytes;

/* The server calls fallocate without libc. */
__attribute__((constructor)) static void disable_fallocate(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) {
        abort();
    }
}

static int add_file(const char *path, const struct stat *status, int kind) {
    (void)path;
    allocated_bytes += kind == FTW_F ? status->st_blocks * 512 : 0;
    return 0;
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *store = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/store-") : NULL;
    if (!store || lseek(descriptor, offset, SEEK_HOLE) >= offset + (off64_t)length) {
        return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
    }
    *strchrnul(store + 1, '/') = '\0';
    pthread_mutex_lock(&mutex);
    allocated_bytes = length;
    ftw(path, add_file, 4);
    errno = EDQUOT;
    ssize_t result = allocated_bytes > USER_QUOTA_BYTES
                         ? -1
                         : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
    pthread_mutex_unlock(&mutex);
    return result;
}
