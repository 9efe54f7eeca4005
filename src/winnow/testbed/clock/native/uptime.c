/* Shows /proc/uptime, and the start of a process in /proc/PID/stat, on the controller's clock.
 *
 * A filter cannot tell which file a `read` is of. So a process that opens /proc/uptime is given a
 * file of the timekeeper's instead, which is written anew whenever the clock has moved on. A
 * process that cannot open that file gets the kernel's after all, and no more time is skipped.
 *
 * In place of a `stat` it gets a copy that is made as it opens the file. That is done only for a
 * process which began after some time had been skipped.
 */
#include "timekeeper.h"

#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#define UPTIME "/proc/uptime"
#define START_FIELD 22   /* of a `stat`, counted from 1 */
#define SYSCALL_LENGTH 2 /* of the instruction, in bytes */

static int kernels = -1, stand_in = -1; /* neither is opened until some process asks */
/* Winnow chooses it. A process in the run's user namespace could not open one under /proc. */
const char *uptime_path;
static int64_t shown_hundredths;

void refresh_uptime(void)
{
    if (stand_in < 0)
        return;
    int64_t hundredths = (real_ns(CLOCK_BOOTTIME) + *lead_ns) / (SECOND_NS / 100);
    char real[64] = "", shown[96];
    if (hundredths == shown_hundredths || pread(kernels, real, sizeof real - 1, 0) < 0)
        return;
    shown_hundredths = hundredths;
    const char *idle_time = strchr(real, ' ') ?: "\n";
    int length =
        snprintf(shown, sizeof shown, "%ld.%02ld%s", hundredths / 100, hundredths % 100, idle_time);
    (void)!pwrite(stand_in, shown, length, 0);
}

/* Makes the file if need be. */
static bool has_uptime_file(void)
{
    if (kernels < 0 && (kernels = open(UPTIME, O_RDONLY)) >= 0)
        stand_in = open(uptime_path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0444);
    refresh_uptime();
    return stand_in >= 0;
}

/* The process whose `stat` this path names, if its start there is too early. Otherwise NULL. */
static struct thread *late_starter(struct thread *asker, const char *path)
{
    int id = asker->process, length = 0;
    if (strcmp(path, "/proc/self/stat") &&
        (sscanf(path, "/proc/%d/stat%n", &id, &length) != 1 || !length || path[length]))
        return NULL;
    struct thread *named = find_thread(id);
    return named && named->lead_at_start_ns ? named : NULL;
}

static bool copy_stat(const struct thread *of, const char *copy_path)
{
    char real[1024] = "";
    FILE *whole = open_proc(of->id, "stat"); /* of all its threads together */
    if (whole) {
        (void)!fread(real, 1, sizeof real - 1, whole);
        fclose(whole);
    }
    char *start = stat_field(real, START_FIELD), *rest;
    int copy = start ? open(copy_path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0444) : -1;
    if (copy < 0)
        return false;
    long ticks = strtol(start, &rest, 10) + of->lead_at_start_ns / (SECOND_NS / sysconf(_SC_CLK_TCK));
    bool is_written = dprintf(copy, "%.*s %ld%s", (int)(start - real), real, ticks, rest) > 0;
    close(copy);
    return is_written;
}

static bool name_copy(char path[BORROWED_STACK_BYTES], const struct thread *reader)
{
    return snprintf(path, BORROWED_STACK_BYTES, "%s-%d", uptime_path, reader->id) <
           BORROWED_STACK_BYTES;
}

/* False if the path would lead this thread elsewhere, as it may in another namespace. */
static bool is_same_file_for(struct thread *thread, const char *path)
{
    char its_path[32 + BORROWED_STACK_BYTES];
    struct stat ours, theirs;
    snprintf(its_path, sizeof its_path, "/proc/%d/root%s", thread->id, path);
    return !stat(path, &ours) && !stat(its_path, &theirs) && ours.st_ino == theirs.st_ino &&
           ours.st_dev == theirs.st_dev;
}

static unsigned long long *path_argument(registers *call)
{
    return argument(call, call->orig_rax == SYS_openat);
}

static void give_up(struct thread *thread)
{
    thread->has_kernels_uptime = true;
    stop_skipping(thread->process, "reads a time in /proc, and cannot be shown the skipped time there");
}

/* The thread has stopped at the start of a call. False if that opens no file. */
bool begin_open(struct thread *thread, registers *call)
{
    if (call->orig_rax != SYS_open && call->orig_rax != SYS_openat)
        return false;
    char path[32] = "", other[BORROWED_STACK_BYTES];
    if (thread->has_kernels_uptime || !read_text(thread, *path_argument(call), path, sizeof path))
        return true;
    struct thread *starter = late_starter(thread, path);
    if (!starter && strcmp(path, UPTIME))
        return true;
    bool is_made = name_copy(other, thread) &&
                   (starter ? copy_stat(starter, other) : has_uptime_file());
    if (is_made && !starter)
        strcpy(other, uptime_path);
    /* The new path borrows the top of the stack, which the thread cannot use during the call. */
    long place = call->rsp - BORROWED_STACK_BYTES;
    if (!is_made || !is_same_file_for(thread, other) ||
        !read_memory(thread, place, thread->borrowed_stack, BORROWED_STACK_BYTES) ||
        !write_memory(thread, place, other, strlen(other) + 1)) {
        give_up(thread);
        return true;
    }
    thread->own_path = *path_argument(call);
    *path_argument(call) = place;
    thread->has_result_to_see = true;
    ptrace(PTRACE_SETREGS, thread->id, 0, call);
    return true;
}

/* The same at the end of a call. False if that was not given the other path. */
bool finish_open(struct thread *thread, registers *call)
{
    if (!thread->own_path)
        return false;
    write_memory(thread, *path_argument(call), thread->borrowed_stack, BORROWED_STACK_BYTES);
    *path_argument(call) = thread->own_path;
    thread->own_path = 0;
    char copy[BORROWED_STACK_BYTES];
    if (name_copy(copy, thread))
        unlink(copy);
    if ((long)call->rax < 0) { /* it makes the call again, with its own path */
        give_up(thread);
        call->rip -= SYSCALL_LENGTH;
        call->rax = call->orig_rax;
    }
    ptrace(PTRACE_SETREGS, thread->id, 0, call);
    return true;
}
