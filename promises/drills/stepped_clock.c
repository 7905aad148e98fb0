/* Preloaded into nodes. $CLOCK_STEPS names a file of 64-bit milliseconds: the first is added to every process's wall
   clock, and the one at a process's id to that process's alone. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int64_t step_at(int file, off_t place) {
    int64_t ms;
    return pread(file, &ms, sizeof ms, place * sizeof ms) == sizeof ms ? ms : 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*underlying)(clockid_t, struct timespec *);
    static int file = -1;
    if (!underlying) underlying = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = underlying(clock, time);
    if (failed || clock != CLOCK_REALTIME) return failed;
    if (file < 0) file = open(getenv("CLOCK_STEPS"), O_RDONLY | O_CLOEXEC);
    int64_t ns = time->tv_sec * 1000000000LL + time->tv_nsec + (step_at(file, 0) + step_at(file, getpid())) * 1000000;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    return 0;
}
