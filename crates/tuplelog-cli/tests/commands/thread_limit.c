/* Emulates exhausted process ids: no thread starts while the file "no-threads" is in the working directory. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
  __typeof__(pthread_create) *create_thread = dlsym(RTLD_NEXT, "pthread_create");
  return access("no-threads", F_OK) == 0 ? EAGAIN : create_thread(thread, attributes, start, argument);
}
