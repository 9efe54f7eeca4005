/* Makes a write beyond the limit on a file's size look like one to a full disk.
 *
 * Winnow sets that limit to 0 (processes/full_disks.py). The kernel then fails each write with
 * EFBIG, and sends SIGXFSZ. The timekeeper sees the signal first, before the call has returned.
 */
#include "faults.h"
#include "timekeeper.h"

#include <signal.h>
#include <sys/ptrace.h>

static bool is_expected[PACE_COUNT], was_refused[PACE_COUNT];

void expect_refused_writes(int pace)
{
    is_expected[pace] = true;
}

/* A thread that blocks the signal keeps it pending, and sees EFBIG. Call this before it ends. */
void find_blocked_refusals(int pace)
{
    for (int at = 0; is_expected[pace] && !was_refused[pace] && at < thread_count; at++)
        if (threads[at].pace == pace) {
            long pending = proc_number(threads[at].id, "status", "SigPnd: %lx");
            was_refused[pace] = pending != -1 && pending >> (SIGXFSZ - 1) & 1;
        }
}

/* Whether a process of this pace has had a write refused since the last call. */
bool take_refused_write(int pace)
{
    bool answer = was_refused[pace];
    was_refused[pace] = false;
    return answer;
}

/* The thread is about to get SIGXFSZ. False if that is none of Winnow's doing. */
bool answer_refused_write(struct thread *thread)
{
    registers call;
    if (!is_expected[thread->pace] || ptrace(PTRACE_GETREGS, thread->id, 0, &call))
        return false;
    if ((long)call.rax == -EFBIG) {
        call.rax = -ENOSPC;
        ptrace(PTRACE_SETREGS, thread->id, 0, &call);
    }
    return was_refused[thread->pace] = true;
}
