/* Reaches into a traced thread: its registers, its memory, its descriptors and its /proc files. */
#include "timekeeper.h"

#include <string.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

/* A later time would overflow. It is 250 years, so the kernel may as well keep it. */
#define LATEST_SECOND 8000000000L

unsigned long long *argument(registers *call, int index)
{
    unsigned long long *in_order[] = {&call->rdi, &call->rsi, &call->rdx,
                                      &call->r10, &call->r8,  &call->r9};
    return in_order[index];
}

/* A bad address is the program's own mistake, and the kernel will tell it so. */
static bool was_copied(struct thread *thread, ssize_t copied, size_t size)
{
    if (copied < 0 && errno != EFAULT && errno != ESRCH)
        stop_skipping(thread->process, "does not let its memory be read");
    return copied == (ssize_t)size;
}

bool read_memory(struct thread *thread, long address, void *into, size_t size)
{
    struct iovec ours = {into, size}, theirs = {(void *)address, size};
    return was_copied(thread, process_vm_readv(thread->id, &ours, 1, &theirs, 1, 0), size);
}

bool write_memory(struct thread *thread, long address, const void *from, size_t size)
{
    struct iovec ours = {(void *)from, size}, theirs = {(void *)address, size};
    return was_copied(thread, process_vm_writev(thread->id, &ours, 1, &theirs, 1, 0), size);
}

/* This can write to pages that the program itself may only read, but only whole words. */
bool write_code(struct thread *thread, long address, const void *from, size_t size)
{
    for (size_t at = 0; at < size; at += sizeof(long)) {
        long word;
        memcpy(&word, (const char *)from + at, sizeof word);
        if (ptrace(PTRACE_POKEDATA, thread->id, address + at, word))
            return false;
    }
    return true;
}

/* False if the text does not fit. It is read a page at a time, since the next may not exist. */
bool read_text(struct thread *thread, long address, char *into, size_t room)
{
    for (size_t done = 0, size; done < room; done += size) {
        size = earlier(room - done, PAGE_SIZE - (address + done) % PAGE_SIZE);
        if (!read_memory(thread, address + done, into + done, size))
            return false;
        if (memchr(into + done, 0, size))
            return true;
    }
    return false;
}

/* A timespec or a timeval in nanoseconds. -1 if it cannot be read or is out of range. */
int64_t read_time(struct thread *thread, long address, int unit)
{
    uint64_t parts[2], part_ns = unit == TIMEVAL ? 1000 : 1;
    if (!read_memory(thread, address, parts, sizeof parts) || parts[0] > LATEST_SECOND)
        return -1;
    /* The kernel takes a timeval with over a second of microseconds, and no such timespec. */
    if (parts[1] >= (unit == TIMEVAL ? 1UL << 40 : SECOND_NS))
        return -1;
    return parts[0] * SECOND_NS + parts[1] * part_ns;
}

bool write_time(struct thread *thread, long address, int unit, int64_t ns)
{
    struct timespec time = as_timespec(ns > 0 ? ns : 0);
    if (unit == TIMEVAL)
        time.tv_nsec /= 1000;
    return write_memory(thread, address, &time, sizeof time);
}

/* A copy of one of its descriptors, or -1. Close it soon: while the copy is open, the process's
 * own close has no effect. */
int borrow_descriptor(pid_t process, int descriptor)
{
    int handle = syscall(SYS_pidfd_open, process, 0);
    if (handle < 0)
        return -1;
    int copy = syscall(SYS_pidfd_getfd, handle, descriptor, 0);
    if (copy < 0 && errno != EBADF && errno != ESRCH)
        stop_skipping(process, "does not lend its descriptors");
    close(handle);
    return copy;
}

FILE *open_proc(pid_t id, const char *name)
{
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/%s", id, name);
    return fopen(path, "re");
}

/* The number on the first line of a /proc file that fits the format, or -1. */
long proc_number(pid_t id, const char *name, const char *format)
{
    long number = -1;
    char line[256];
    FILE *file = open_proc(id, name);
    if (!file)
        return -1;
    while (fgets(line, sizeof line, file) && sscanf(line, format, &number) != 1)
        continue;
    fclose(file);
    return number;
}

/* The space before a field of a `stat` in /proc, or NULL. They are counted from 1. The second is a
 * name in brackets, which may hold brackets and spaces too. */
char *stat_field(const char *stat, int number)
{
    char *start = strrchr(stat, ')');
    for (int field = 3; start && field <= number; field++)
        start = strchr(start + 1, ' ');
    return start;
}
