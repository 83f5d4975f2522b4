// Preloaded into a process. While the file at READ_FAULT_PATH exists, each positional read of a file
// whose path contains PATH_PART fails with READ_ERROR, and appends one byte to the former file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_path_part(int descriptor) {
    char link_path[PATH_MAX], path[PATH_MAX] = "";
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, PATH_PART);
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    int fault_descriptor =
        has_path_part(descriptor) ? open(getenv("READ_FAULT_PATH"), O_WRONLY | O_APPEND) : -1;
    if (fault_descriptor < 0) {
        return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
    }
    if (write(fault_descriptor, "x", 1) != 1) {
        abort();
    }
    close(fault_descriptor);
    errno = READ_ERROR;
    return -1;
}
