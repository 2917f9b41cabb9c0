// Preloaded into one node, it gives that node a faulty machine. Compile it with the faults defined.

#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifdef CLOCK_AHEAD_SECONDS
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += CLOCK_AHEAD_SECONDS;
    return result;
}
#endif

// Only the sync of a block's header is slow, so each commit is late by this much and no more.
#ifdef COMMIT_DELAY_MS
int fdatasync(int file) {
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/history/headers-")) usleep(COMMIT_DELAY_MS * 1000);
    return syscall(SYS_fdatasync, file);
}
#endif
