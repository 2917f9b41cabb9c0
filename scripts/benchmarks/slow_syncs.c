// Preloaded into a node, it makes every sync take SYNC_MICROSECONDS longer, and prints a line for each to stderr.

#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void delay(int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(STDERR_FILENO, "synced %s\n", path);
    usleep(SYNC_MICROSECONDS);
}

int fsync(int file) {
    delay(file);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    delay(file);
    return syscall(SYS_fdatasync, file);
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    ssize_t written = syscall(SYS_pwritev2, file, parts, count, offset, 0, flags);
    if (written >= 0 && flags & (RWF_DSYNC | RWF_SYNC)) delay(file);
    return written;
}
