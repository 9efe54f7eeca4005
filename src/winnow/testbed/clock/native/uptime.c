/* Shows /proc/uptime on the controller's clock.
 *
 * A filter cannot tell which file a `read` is of. So a process that opens /proc/uptime is given a
 * file of the timekeeper's instead, which is written anew whenever the clock has moved on. A
 * process that cannot open that file gets the kernel's after all, and no more time is skipped.
 */
#include "timekeeper.h"

#include <fcntl.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#define UPTIME "/proc/uptime"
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

/* Makes the file if need be. False if its path would lead this thread elsewhere, as it may in
 * another namespace. */
static bool has_stand_in_for(struct thread *thread)
{
    if (strlen(uptime_path) >= BORROWED_STACK_BYTES)
        return false;
    if (kernels < 0 && (kernels = open(UPTIME, O_RDONLY)) >= 0)
        stand_in = open(uptime_path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0444);
    refresh_uptime();
    char path[32 + BORROWED_STACK_BYTES];
    struct stat ours, theirs;
    snprintf(path, sizeof path, "/proc/%d/root%s", thread->id, uptime_path);
    return !fstat(stand_in, &ours) && !stat(path, &theirs) && ours.st_ino == theirs.st_ino &&
           ours.st_dev == theirs.st_dev;
}

static unsigned long long *path_argument(registers *call)
{
    return argument(call, call->orig_rax == SYS_openat);
}

static void give_up(struct thread *thread)
{
    thread->has_kernels_uptime = true;
    stop_skipping(thread->process, "reads " UPTIME ", and cannot be shown the skipped time there");
}

/* The thread has stopped at the start of a call. False if that opens no file. */
bool begin_open(struct thread *thread, registers *call)
{
    if (call->orig_rax != SYS_open && call->orig_rax != SYS_openat)
        return false;
    char path[sizeof UPTIME];
    if (thread->has_kernels_uptime ||
        !read_memory(thread, *path_argument(call), path, sizeof path) ||
        memcmp(path, UPTIME, sizeof path))
        return true;
    /* The new path borrows the top of the stack, which the thread cannot use during the call. */
    long place = call->rsp - BORROWED_STACK_BYTES;
    if (!has_stand_in_for(thread) ||
        !read_memory(thread, place, thread->borrowed_stack, BORROWED_STACK_BYTES) ||
        !write_memory(thread, place, uptime_path, strlen(uptime_path) + 1)) {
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
    if ((long)call->rax < 0) { /* it makes the call again, with its own path */
        give_up(thread);
        call->rip -= SYSCALL_LENGTH;
        call->rax = call->orig_rax;
    }
    ptrace(PTRACE_SETREGS, thread->id, 0, call);
    return true;
}
