// Preloaded into a process, so that each positional read fails with ENOMEM while the file at
// READ_FAULT_PATH exists. Each failure appends one byte to that file.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    int fault_descriptor = open(getenv("READ_FAULT_PATH"), O_WRONLY | O_APPEND);
    if (fault_descriptor < 0) {
        return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
    }
    if (write(fault_descriptor, "x", 1) != 1) {
        abort();
    }
    close(fault_descriptor);
    errno = ENOMEM;
    return -1;
}
