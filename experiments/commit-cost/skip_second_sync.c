// Makes the sync of `log/synced` and `log/synced-2` do nothing, to price it. It breaks promise S7.
//
//     cc -shared -fPIC -o skip.so skip_second_sync.c && LD_PRELOAD=$PWD/skip.so COMMAND
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { DESCRIPTOR_COUNT = 4096 };

int fdatasync(int descriptor) {
    // Those two files stay open, so only a positive result is cached.
    static char is_skipped[DESCRIPTOR_COUNT];
    if (descriptor < DESCRIPTOR_COUNT && !is_skipped[descriptor]) {
        char link[32], path[512] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        is_skipped[descriptor] = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log/synced");
    }
    if (descriptor < DESCRIPTOR_COUNT && is_skipped[descriptor]) return 0;
    return syscall(SYS_fdatasync, descriptor);
}
