/* System calls that wait with a timeout.
 *
 * The kernel counts a timeout in real time, so the timekeeper takes it out of the call and counts
 * it itself. When it is due, the call is interrupted, and its result is changed to that of a
 * timeout. A call that ends for any other reason keeps its result.
 */
#include "timekeeper.h"

#include <linux/futex.h>
#include <signal.h>
#include <sys/ptrace.h>

/* Newer than the headers of some systems. */
#define SYS_EPOLL_PWAIT2 441
#define FUTEX_LOCK_PI_2 13

/* Results that only a tracer sees. With each, the kernel makes the call again after a signal. */
#define ERESTARTSYS 512
#define ERESTARTNOINTR 513
#define ERESTARTNOHAND 514
#define ERESTART_RESTARTBLOCK 516

#define LONGEST_NAP_NS 100000
#define MOST_NAPS 64
#define RED_ZONE_BYTES 128 /* below the stack pointer, where a function may keep its own data */

const struct waiting_call waiting_calls[] = {
    {SYS_epoll_wait, 3, MILLISECONDS, 0},
    {SYS_epoll_pwait, 3, MILLISECONDS, 0},
    {SYS_EPOLL_PWAIT2, 3, TIMESPEC, 0},
    {SYS_poll, 2, MILLISECONDS, 0},
    {SYS_ppoll, 2, TIMESPEC, 0},
    {SYS_select, 4, TIMEVAL, 0},
    {SYS_pselect6, 4, TIMESPEC, 0},
    {SYS_nanosleep, 0, TIMESPEC, 0},
    {SYS_clock_nanosleep, 2, TIMESPEC, 0},
    {SYS_futex, 3, TIMESPEC, -ETIMEDOUT, FUTEX_WAIT},
    {SYS_futex, 3, TIMESPEC, -ETIMEDOUT, FUTEX_WAIT_BITSET},
    {SYS_futex, 3, TIMESPEC, -ETIMEDOUT, FUTEX_WAIT_REQUEUE_PI},
    {SYS_futex, 3, TIMESPEC, -ETIMEDOUT, FUTEX_LOCK_PI},
    {SYS_futex, 3, TIMESPEC, -ETIMEDOUT, FUTEX_LOCK_PI_2},
    {SYS_FUTEX_WAITV, 3, TIMESPEC, -ETIMEDOUT},
    {SYS_FUTEX_WAIT, 4, TIMESPEC, -ETIMEDOUT},
    {SYS_rt_sigtimedwait, 2, TIMESPEC, -EAGAIN},
    {SYS_semtimedop, 3, TIMESPEC, -EAGAIN},
    {SYS_mq_timedsend, 4, TIMESPEC, -ETIMEDOUT},
    {SYS_mq_timedreceive, 4, TIMESPEC, -ETIMEDOUT},
};
const size_t waiting_call_count = COUNT_OF(waiting_calls);

static const struct waiting_call *look_up(registers *call)
{
    int operation = call->orig_rax == SYS_futex ? *argument(call, 1) & FUTEX_CMD_MASK : 0;
    for (size_t at = 0; at < waiting_call_count; at++) {
        const struct waiting_call *each = &waiting_calls[at];
        if (each->number == (long)call->orig_rax && each->futex_operation == operation)
            return each;
    }
    return NULL;
}

bool may_wait_on_a_shared_futex(registers *call)
{
    if (call->orig_rax == SYS_futex)
        return !(*argument(call, 1) & FUTEX_PRIVATE_FLAG);
    return call->orig_rax == SYS_FUTEX_WAIT || call->orig_rax == SYS_FUTEX_WAITV;
}

/* Whether the timeout is a time to wait until, and not a length. Also says on which clock. */
static bool is_absolute(const struct waiting_call *kind, registers *call, clockid_t *clock)
{
    *clock = CLOCK_MONOTONIC;
    switch (kind->number) {
    case SYS_clock_nanosleep:
        *clock = *argument(call, 0);
        return *argument(call, 1) & TIMER_ABSTIME;
    case SYS_futex:
        if (*argument(call, 1) & FUTEX_CLOCK_REALTIME || kind->futex_operation == FUTEX_LOCK_PI)
            *clock = CLOCK_REALTIME;
        return kind->futex_operation != FUTEX_WAIT;
    case SYS_FUTEX_WAITV:
    case SYS_FUTEX_WAIT:
        *clock = *argument(call, kind->timeout_argument + 1);
        return true;
    case SYS_mq_timedsend:
    case SYS_mq_timedreceive:
        *clock = CLOCK_REALTIME;
        return true;
    }
    return false;
}

bool is_a_sleep(long number)
{
    return number == SYS_nanosleep || number == SYS_clock_nanosleep;
}

/* Whenever a Go program wakes, its runtime sleeps for 20 µs a few times. To skip such a *nap* takes
 * longer than to let it pass, so the thread counts as at work. But one that naps all the time is
 * only polling, and must count as asleep. */
static bool begins_a_nap(struct thread *thread, long number, int64_t timeout_ns)
{
    bool is_short = is_a_sleep(number) && timeout_ns <= LONGEST_NAP_NS;
    thread->naps_in_a_row = is_short ? earlier(thread->naps_in_a_row, MOST_NAPS) + 1 : 0;
    return thread->may_be_napping = is_short && thread->naps_in_a_row <= MOST_NAPS &&
                                    !shared->paces[thread->pace].gain_percent;
}

/* NEVER for a call that is best left to the kernel: one that hardly waits, or is malformed. */
static int64_t deadline_of(struct thread *thread, const struct waiting_call *kind, registers *call)
{
    long timeout = *argument(call, kind->timeout_argument);
    int64_t timeout_ns = kind->unit == MILLISECONDS ? (int)timeout * 1000000L
                                                    : read_time(thread, timeout, kind->unit);
    clockid_t clock;
    bool is_a_time = is_absolute(kind, call, &clock);
    if (timeout_ns <= 0 || !is_skipping_clock(clock))
        return NEVER;
    if (!is_a_time && begins_a_nap(thread, kind->number, timeout_ns))
        return NEVER;
    thread->awaits_a_time_of_day = is_a_time && is_time_of_day(clock);
    bool may_differ = has_changed_a_pace || thread->awaits_a_time_of_day || (is_a_time && *lead_ns);
    if (*why_not_skipping && !may_differ)
        return NEVER; /* the kernel's count is the same as ours, whatever jump is yet to come */
    int pace = thread->deadline_pace = is_a_time && !follows_pace(clock) ? 0 : thread->pace;
    return is_a_time ? deadline_at(thread->pace, clock, timeout_ns) : deadline_in(pace, timeout_ns);
}

static bool is_the_same_call(struct thread *thread, registers *call)
{
    int timeout = thread->call->timeout_argument;
    return call->rip == thread->at_call.rip && call->rsp == thread->at_call.rsp &&
           *argument(call, timeout) == *argument(&thread->at_call, timeout);
}

bool has_own_filter;
int64_t waits_begun;
static int64_t earliest_ns; /* of all the waits' deadlines, or 0 if that must be found anew */

/* A sleep cannot do without a timeout, so it becomes a pause. But a program's own seccomp filter
 * may forbid that call. The sleep then stays, with a distant time that is put below the stack. */
static void sleep_for_ever(struct thread *thread, registers *call)
{
    long address = (call->rsp - RED_ZONE_BYTES - sizeof(struct timespec)) & ~15L;
    int timeout = thread->call->timeout_argument;
    if (has_own_filter && write_time(thread, address, TIMESPEC, NEVER / 2)) {
        *argument(call, timeout) = address;
        *argument(call, timeout + 1) = 0; /* where the kernel would say how much was left */
    } else {
        call->orig_rax = SYS_pause;
    }
}

/* The thread is stopped at the start of a call. False if that is no timed wait. */
bool begin_wait(struct thread *thread, registers *call)
{
    /* After a signal with no handler, such as SIGSTOP, a wait goes on until its first deadline. */
    if (call->orig_rax == SYS_restart_syscall && thread->wait == INTERRUPTED &&
        is_the_same_call(thread, call)) {
        call->orig_rax = thread->call->number;
    } else {
        const struct waiting_call *kind = look_up(call);
        int64_t deadline_ns = kind ? deadline_of(thread, kind, call) : NEVER;
        thread->wait = NOT_WAITING;
        thread->call = deadline_ns == NEVER ? NULL : kind;
        if (!thread->call)
            return false;
        thread->deadline_ns = deadline_ns;
        thread->at_call = *call;
    }
    thread->wait = WAITING;
    waits_begun++;
    earliest_ns = earlier(earliest_ns, thread->deadline_ns);
    *argument(call, thread->call->timeout_argument) = thread->call->unit == MILLISECONDS ? -1 : 0;
    if (is_a_sleep(call->orig_rax))
        sleep_for_ever(thread, call);
    ptrace(PTRACE_SETREGS, thread->id, 0, call);
    return true;
}

/* Some calls tell the program how much of their timeout was left. */
static void report_time_left(struct thread *thread, bool was_interrupted)
{
    registers *call = &thread->at_call;
    long address = 0;
    switch (thread->call->number) {
    case SYS_select:
    case SYS_pselect6:
    case SYS_ppoll:
        address = *argument(call, thread->call->timeout_argument);
        break;
    case SYS_nanosleep:
        address = was_interrupted ? *argument(call, 1) : 0;
        break;
    case SYS_clock_nanosleep:
        address = was_interrupted && !(*argument(call, 1) & TIMER_ABSTIME) ? *argument(call, 3) : 0;
    }
    int64_t left_ns = own_length_ns(thread->deadline_pace, thread->deadline_ns - now_ns());
    if (address)
        write_time(thread, address, thread->call->unit, left_ns);
}

/* An interrupted select leaves its sets as they were, and one that times out empties them. The
 * kernel touches no more of them than the process has room for descriptors, whatever it is told. */
static void empty_descriptor_sets(struct thread *thread)
{
    static const char zeros[(1 << 20) / 8]; /* for the most descriptors that a process can have */
    long count = (int)*argument(&thread->at_call, 0);
    if (count > 64) /* every process has room for so many */
        count = earlier(count, proc_number(thread->id, "status", "FDSize: %ld"));
    size_t size = earlier((count + 63) / 64 * 8, sizeof zeros);
    for (int set = 1; set <= 3; set++)
        if (*argument(&thread->at_call, set))
            write_memory(thread, *argument(&thread->at_call, set), zeros, size);
}

/* The thread is stopped at the end of its wait. */
void finish_wait(struct thread *thread)
{
    registers call;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call))
        return;
    const struct waiting_call *kind = thread->call;
    long error = -call.rax;
    bool would_restart = error >= ERESTARTSYS && error <= ERESTART_RESTARTBLOCK;
    bool has_timed_out = thread->wait == TIMING_OUT && (would_restart || error == EINTR);
    call.orig_rax = kind->number;
    int last_changed = kind->timeout_argument + is_a_sleep(kind->number);
    for (int at = kind->timeout_argument; at <= last_changed; at++)
        *argument(&call, at) = *argument(&thread->at_call, at);
    thread->wait = NOT_WAITING;
    if (thread->deadline_ns == earliest_ns)
        earliest_ns = 0;
    if (has_timed_out) {
        call.rax = kind->timed_out;
        if (kind->number == SYS_select || kind->number == SYS_pselect6)
            empty_descriptor_sets(thread);
    } else if (would_restart && error != ERESTARTNOINTR) {
        /* The kernel turns this into EINTR if a handler runs, and else calls restart_syscall. */
        call.rax = -ERESTART_RESTARTBLOCK;
        thread->wait = INTERRUPTED;
    }
    report_time_left(thread, thread->wait == INTERRUPTED);
    ptrace(PTRACE_SETREGS, thread->id, 0, &call);
}

/* The kernel drops a signal that a program ignores, unless the program is traced. Most calls then
 * start again by themselves, but some, such as epoll_wait, would fail with EINTR. */
void hide_ignored_signal(struct thread *thread, int signal)
{
    registers call;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call) || (long)call.rax != -EINTR ||
        (long)call.orig_rax < 0)
        return;
    long ignored = proc_number(thread->id, "status", "SigIgn: %lx");
    if (signal == SIGCHLD || signal == SIGURG || signal == SIGWINCH) /* unless it has a handler */
        ignored = ~proc_number(thread->id, "status", "SigCgt: %lx");
    if (!(ignored >> (signal - 1) & 1))
        return;
    bool was_timed = thread->call && is_the_same_call(thread, &call);
    thread->wait = was_timed ? INTERRUPTED : NOT_WAITING;
    call.rax = was_timed ? -ERESTART_RESTARTBLOCK : -ERESTARTNOHAND;
    resume_socket_wait(thread, call.orig_rax);
    ptrace(PTRACE_SETREGS, thread->id, 0, &call);
}

/* A pace has changed, so what is left of each wait that goes by it takes so many times as long. */
void move_waits(int pace, double factor)
{
    int64_t now = now_ns();
    earliest_ns = 0;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++)
        if (thread->wait != NOT_WAITING && thread->deadline_pace == pace)
            thread->deadline_ns = now + scaled(thread->deadline_ns - now, factor);
}

/* The time of day of this pace's process has jumped, so its waits for one end so much sooner. */
void shift_waits(int pace, int64_t sooner_ns)
{
    earliest_ns = 0;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++)
        if (thread->wait != NOT_WAITING && thread->pace == pace && thread->awaits_a_time_of_day)
            thread->deadline_ns -= sooner_ns;
}

/* Returns the earliest deadline that is still to come. */
int64_t end_due_waits(int64_t now)
{
    if (now < earliest_ns)
        return earliest_ns;
    earliest_ns = NEVER;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        if (thread->wait != WAITING)
            continue;
        if (thread->deadline_ns <= now) {
            thread->wait = TIMING_OUT;
            note_awake(thread);
            ptrace(PTRACE_INTERRUPT, thread->id, 0, 0);
        } else {
            earliest_ns = earlier(earliest_ns, thread->deadline_ns);
        }
    }
    return earliest_ns;
}
