// Preloaded into a process to add WALL_CLOCK_OFFSET_S to its wall clock. Linux has no namespace for
// that clock. Monotonic clocks are unchanged.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t offset_s;

__attribute__((constructor)) static void read_offset(void) {
    const char *value = getenv("WALL_CLOCK_OFFSET_S");
    offset_s = value ? atoll(value) : 0;
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    int status = syscall(SYS_clock_gettime, clock_id, result);
    if (status == 0 && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) {
        result->tv_sec += offset_s;
    }
    return status;
}

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) {
        *result = now.tv_sec;
    }
    return now.tv_sec;
}
