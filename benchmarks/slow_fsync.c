// Makes every fsync and fdatasync of a process take 10 ms longer. Load it with LD_PRELOAD.

#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int sync_slowly(long system_call, int descriptor) {
    nanosleep(&(struct timespec){.tv_nsec = 10 * 1000 * 1000}, NULL);
    return (int)syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }
