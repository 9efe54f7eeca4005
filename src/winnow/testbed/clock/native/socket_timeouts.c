/* Calls that block on a socket with SO_RCVTIMEO or SO_SNDTIMEO.
 *
 * To stop every read and write would slow all programs down for the sake of a few. So these waits
 * are found afterwards. Once some process has set such a timeout, each skip is preceded by a look
 * at what the sleeping threads are blocked in. A wait is counted from the look that finds it, and
 * no time was skipped before that. The kernel's own timeout stays in force, in real time.
 */
#include "timekeeper.h"

#include <sys/ptrace.h>
#include <sys/socket.h>

bool has_socket_timeouts;

/* The socket option that limits this call, or 0. */
static int option_for(long call)
{
    static const long receiving[] = {SYS_read,     SYS_readv,  SYS_recvfrom, SYS_recvmsg,
                                     SYS_recvmmsg, SYS_accept, SYS_accept4};
    static const long sending[] = {SYS_write,    SYS_writev,   SYS_sendto, SYS_sendmsg,
                                   SYS_sendmmsg, SYS_sendfile, SYS_connect};
    for (size_t at = 0; at < COUNT_OF(receiving); at++)
        if (call == receiving[at] || call == sending[at])
            return call == receiving[at] ? SO_RCVTIMEO : SO_SNDTIMEO;
    return 0;
}

/* A thread whose count is the same as before is still in the same call. */
static long times_run(const struct thread *thread)
{
    return proc_number(thread->id, "status", "voluntary_ctxt_switches: %ld");
}

static int64_t timeout_of_current_call(struct thread *thread)
{
    unsigned descriptor;
    FILE *file = open_proc(thread->id, "syscall");
    if (!file)
        return 0;
    bool is_in_a_call = fscanf(file, "%ld %x", &thread->socket_call, &descriptor) == 2;
    fclose(file);
    if (!is_in_a_call || !option_for(thread->socket_call))
        return 0;
    struct timeval timeout = {0};
    int copy = borrow_descriptor(thread->process, descriptor);
    getsockopt(copy, SOL_SOCKET, option_for(thread->socket_call), &timeout,
               &(socklen_t){sizeof timeout});
    close(copy);
    return timeout.tv_sec > UINT32_MAX ? 0 : timeout.tv_sec * SECOND_NS + timeout.tv_usec * 1000;
}

/* All threads are asleep. Returns the earliest deadline among the waits that are new. */
int64_t find_socket_waits(void)
{
    int64_t next_ns = NEVER;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        long count = thread->wait == WAITING ? thread->times_run : times_run(thread);
        if (count == thread->times_run)
            continue;
        thread->times_run = count;
        if (thread->resumes_socket_wait && thread->socket_deadline_ns != NEVER)
            continue;
        int64_t timeout_ns = timeout_of_current_call(thread);
        thread->socket_deadline_ns = timeout_ns ? now_ns() + timeout_ns : NEVER;
        next_ns = earlier(next_ns, thread->socket_deadline_ns);
    }
    return next_ns;
}

/* Returns the earliest deadline that is still to come. */
int64_t end_due_socket_waits(void)
{
    int64_t now = now_ns(), next_ns = NEVER;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        if (thread->socket_deadline_ns <= now) {
            thread->socket_deadline_ns = NEVER;
            thread->is_socket_timing_out =
                thread->resumes_socket_wait || times_run(thread) == thread->times_run;
            if (thread->is_socket_timing_out)
                ptrace(PTRACE_INTERRUPT, thread->id, 0, 0);
        }
        next_ns = earlier(next_ns, thread->socket_deadline_ns);
    }
    return next_ns;
}

/* The thread has stopped, on its way out of the call that was interrupted. */
void finish_socket_wait(struct thread *thread)
{
    registers call;
    thread->is_socket_timing_out = false;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call))
        return;
    if ((long)call.orig_rax == thread->socket_call && (long)call.rax == -EINTR) {
        call.rax = thread->socket_call == SYS_connect ? -EINPROGRESS : -EAGAIN;
        ptrace(PTRACE_SETREGS, thread->id, 0, &call);
    }
}

/* An ignored signal has interrupted a call, which begins anew. If that is the wait that was found,
 * the thread has stopped only this once since. It is then followed to the call's end. */
void resume_socket_wait(struct thread *thread, long call)
{
    thread->resumes_socket_wait = call == thread->socket_call && call != SYS_connect &&
                                  thread->socket_deadline_ns != NEVER &&
                                  times_run(thread) == thread->times_run + 1;
}

/* The thread has stopped at the start of that call, or at its end. */
void follow_resumed_wait(struct thread *thread)
{
    registers call;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call) || (long)call.rax == -ENOSYS)
        return;
    thread->resumes_socket_wait = false;
    if ((long)call.rax == -EINTR)
        thread->times_run = times_run(thread);
}
