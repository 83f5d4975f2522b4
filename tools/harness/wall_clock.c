// Preloaded into a process to add WALL_CLOCK_OFFSET_S to its wall clock. Linux has no namespace for
// that clock. Monotonic clocks are unchanged.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000LL

static long long offset_ns;

__attribute__((constructor)) static void read_offset(void) {
    const char *value = getenv("WALL_CLOCK_OFFSET_S");
    offset_ns = value ? strtold(value, NULL) * NANOSECONDS_PER_SECOND : 0;
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    int status = syscall(SYS_clock_gettime, clock_id, result);
    if (status == 0 && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) {
        long long time_ns = result->tv_sec * NANOSECONDS_PER_SECOND + result->tv_nsec + offset_ns;
        result->tv_sec = time_ns / NANOSECONDS_PER_SECOND;
        result->tv_nsec = time_ns % NANOSECONDS_PER_SECOND;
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
