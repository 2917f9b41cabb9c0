// Preloaded into one node, it models a disk that takes DISK_MIB a second, and 1 ms for each sync.
// Written bytes reach the disk only when they are waited for, as if the kernel never wrote by itself.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_long unwritten[1 << 16];
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    unwritten[file & 0xffff] += length;
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}

int fdatasync(int file) {
    pthread_mutex_lock(&disk);
    usleep(1000 + atomic_exchange(&unwritten[file & 0xffff], 0) * 1000000 / ((long)DISK_MIB << 20));
    pthread_mutex_unlock(&disk);
    return 0;
}

int fsync(int file) { return fdatasync(file); }
