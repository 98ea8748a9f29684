// Keeps what a power loss would leave of each journal segment, in a file with the suffix ".synced.tmp".
// Only a sync updates that copy, so it does not matter how the process writes. Load with LD_PRELOAD.

#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

static void copy_segment(int descriptor) {
    char link[32], path[PATH_MAX] = {0}, partial_path[PATH_MAX + 16], copy_path[PATH_MAX + 16];
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, PATH_MAX - 1) < 0) abort();
    char *name = strstr(path, "/segment-");
    if (!name) return;
    // A new segment is synced under a temporary name.
    name[strcspn(name, ".")] = 0;
    while (access(getenv("SYNC_BLOCK_FILE"), F_OK) == 0) sleep(1);
    sprintf(partial_path, "%s.partial.tmp", path);
    sprintf(copy_path, "%s.synced.tmp", path);
    int source = open(link, O_RDONLY), copy = open(partial_path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    ssize_t length;
    while ((length = sendfile(copy, source, NULL, 1 << 20)) > 0) {}
    if (length < 0 || close(source) || close(copy) || rename(partial_path, copy_path)) abort();
}

int fsync(int descriptor) {
    copy_segment(descriptor);
    return (int)syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    copy_segment(descriptor);
    return (int)syscall(SYS_fdatasync, descriptor);
}
