// Makes every sync of a process 15 ms slower, as a disk's slow spell does. journal/lasting-storm.md has the findings.
//     cc -shared -fPIC -o /tmp/slow_syncs.so slow_syncs.c && LD_PRELOAD=/tmp/slow_syncs.so ./millrace bench storm ...
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    usleep(15000);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    usleep(15000);
    return syscall(SYS_fdatasync, file);
}
