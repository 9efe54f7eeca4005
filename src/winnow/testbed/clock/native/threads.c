/* Follows every thread of the run, deals with its ptrace stops, and says whether all are asleep. */
#include "timekeeper.h"

#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/wait.h>

struct thread *threads;
int thread_count;
int64_t asleep_at_cpu_ns;

struct thread *find_thread(pid_t id)
{
    for (struct thread *thread = threads; thread < threads + thread_count; thread++)
        if (thread->id == id)
            return thread;
    return NULL;
}

#define MOST_IDS (1 << 22) /* the kernel's PID_MAX_LIMIT */
static bool has_been_ours[MOST_IDS];

bool was_ever_ours(pid_t id)
{
    return id > 0 && id < MOST_IDS && has_been_ours[id];
}

/* It may move the others in memory. */
static struct thread *add(pid_t id)
{
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/task/%d/stat", id, id);
    has_been_ours[id % MOST_IDS] = true;
    threads = realloc(threads, (thread_count + 1) * sizeof *threads);
    struct thread *thread = &threads[thread_count++];
    *thread = (struct thread){.id = id, .socket_deadline_ns = NEVER, .times_run = -1};
    thread->process = proc_number(id, "status", "Tgid: %ld");
    struct thread *parent =
        find_thread(thread->process == id ? proc_number(id, "status", "PPid: %ld") : thread->process);
    thread->lead_at_start_ns = *lead_ns;
    thread->pace = parent ? parent->pace : 0;
    thread->catches_faults = id == thread->process && is_catching_faults(id);
    thread->stat_file = open(path, O_RDONLY);
    if (thread->stat_file < 0)
        stop_skipping(thread->process, "cannot be looked at in /proc");
    return thread;
}

static void forget(pid_t id)
{
    struct thread *thread = find_thread(id);
    if (thread) {
        close(thread->stat_file);
        *thread = threads[--thread_count];
    }
}

/* All that it starts is traced too. If the timekeeper ends, the kernel kills them all. */
bool adopt(pid_t process, int pace)
{
    long options = PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE |
                   PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC |
                   PTRACE_O_EXITKILL;
    if (ptrace(PTRACE_SEIZE, process, 0, options)) {
        stop_skipping(0, "could not be traced, as ptrace is not allowed here");
        return false;
    }
    add(process)->pace = pace;
    return true;
}

/* The filter has stopped the thread at the start of a call. */
static void begin_call(struct thread *thread)
{
    registers call;
    long result;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call))
        return;
    note_opened_file(thread, &call);
    if (begin_wait(thread, &call) || begin_file_call(thread, &call) || begin_open(thread, &call) ||
        begin_network_call(thread, &call))
        return;
    if (call.orig_rax == SYS_seccomp || call.orig_rax == SYS_prctl) {
        has_own_filter = true;
    } else if (call.orig_rax == SYS_wait4 || call.orig_rax == SYS_waitid) {
        thread->waits_for_children = true;
    } else if (call.orig_rax == SYS_socket || call.orig_rax == SYS_times ||
               call.orig_rax == SYS_sysinfo || call.orig_rax == SYS_adjtimex ||
               call.orig_rax == SYS_clock_adjtime || call.orig_rax == SYS_bind ||
               call.orig_rax == SYS_rt_sigaction) {
        thread->has_result_to_see = true;
    } else if (call.orig_rax == SYS_io_uring_setup || call.orig_rax == SYS_io_setup) {
        stop_skipping(thread->process, "uses io_uring or Linux AIO, whose waits cannot be seen");
    } else if (answer_clock_call(thread, &call, &result) ||
               answer_timer_call(thread, &call, &result)) {
        call.orig_rax = -1; /* the kernel then passes the call over, and returns rax */
        call.rax = result;
        ptrace(PTRACE_SETREGS, thread->id, 0, &call);
    }
}

static void see_result(struct thread *thread)
{
    registers call;
    thread->has_result_to_see = false;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call) || finish_open(thread, &call))
        return;
    if (call.orig_rax == SYS_bind && (long)call.rax == -EADDRINUSE)
        note_refused_bind(thread, &call);
    if (call.orig_rax == SYS_bind || (long)call.rax < 0)
        return;
    if (call.orig_rax == SYS_rt_sigaction)
        note_fault_handler(thread);
    else if (call.orig_rax == SYS_socket)
        note_socket(thread->process, thread->pace, call.rax);
    else if (call.orig_rax == SYS_adjtimex || call.orig_rax == SYS_clock_adjtime)
        add_lead_to_timex(thread, &call);
    else if (!finish_file_call(thread, &call))
        add_lead_to_uptime(thread, &call);
}

/* The thread has stopped at the end of a call, as it was told to. */
static void finish_call(struct thread *thread)
{
    if (thread->hand_over_step)
        continue_hand_over(thread);
    else if (!thread->has_result_to_see)
        finish_wait(thread);
    else
        see_result(thread);
}

static void serve_stop(pid_t id, int signal, int event)
{
    unsigned long other = 0;
    if (event == PTRACE_EVENT_EXEC) {
        /* Whichever thread made the call now has the process's id, and all others are gone. */
        ptrace(PTRACE_GETEVENTMSG, id, 0, &other);
        struct thread before = *(find_thread(id) ?: add(id));
        forget(other);
        forget(id);
        forget_timers(id, true);
        struct thread *renewed = add(id);
        renewed->pace = before.pace;
        renewed->lead_at_start_ns = before.lead_at_start_ns;
        renewed->hand_over_step = 1;
    } else if (event >= PTRACE_EVENT_FORK && event <= PTRACE_EVENT_CLONE) {
        /* The new thread may be slow to make its first stop, and must count as busy until then.
         * It may also have come and gone already, and is then no longer ours to wait for. */
        int flags = WEXITED | WSTOPPED | WNOHANG | WNOWAIT | __WALL;
        ptrace(PTRACE_GETEVENTMSG, id, 0, &other);
        if (!find_thread(other) && !waitid(P_PID, other, &(siginfo_t){0}, flags))
            add(other);
    }
    struct thread *thread = find_thread(id) ?: add(id);
    bool is_at_a_call = signal == (SIGTRAP | 0x80);
    if (thread->is_socket_timing_out)
        finish_socket_wait(thread);
    thread->is_paused = event == PTRACE_EVENT_STOP && signal != SIGTRAP;
    if (thread->is_paused) {
        ptrace(PTRACE_LISTEN, id, 0, 0); /* it stays so until SIGCONT */
        return;
    }
    if (event == PTRACE_EVENT_SECCOMP)
        begin_call(thread);
    else if (is_at_a_call)
        finish_call(thread);
    else if (!event && signal == SIGSEGV && answer_counter(thread))
        signal = 0;
    else if (!event)
        hide_ignored_signal(thread, signal);
    bool is_in_a_call =
        thread->wait == WAITING || thread->hand_over_step || thread->has_result_to_see;
    int passed_on = event || is_at_a_call ? 0 : signal;
    ptrace(is_in_a_call ? PTRACE_SYSCALL : PTRACE_CONT, id, 0, passed_on);
}

/* Threads on other cores may keep stopping. So it makes one round, and says if more may be left. */
bool serve_stops(void)
{
    int status;
    for (int round = 0; round <= thread_count; round++) {
        pid_t id = waitpid(-1, &status, __WALL | WNOHANG);
        if (id <= 0)
            return false;
        if (WIFSTOPPED(status)) {
            serve_stop(id, WSTOPSIG(status), status >> 16);
        } else {
            forget(id);
            forget_timers(id, false);
        }
    }
    return true;
}

/* A process's first thread may end before the others, and is a zombie for as long as they run. */
static bool is_outlived(const struct thread *first)
{
    for (struct thread *thread = threads; thread < threads + thread_count; thread++)
        if (thread->process == first->id && thread != first)
            return true;
    return false;
}

/* The kernel says that a thread sleeps for all the while that it is clearing a dead child away.
 * This file, which costs more to read, says "running" unless the thread is really off its core. */
static bool is_reaping(const struct thread *thread)
{
    return thread->waits_for_children && proc_number(thread->id, "syscall", "%ld") < 0;
}

/* One that waits for a core or a disk is at work too. So is one that has stopped or ended, and
 * waits for us: on a busy machine, the signal that tells us so can be milliseconds late. */
static bool is_at_work(const struct thread *thread)
{
    char stat[64] = ""; /* as in "123 (name) S 1 ...", where the name may hold brackets too */
    (void)!pread(thread->stat_file, stat, sizeof stat - 1, 0);
    const char *name_end = strrchr(stat, ')');
    char state = name_end ? name_end[2] : 'R';
    bool is_paused = thread->is_paused && (state == 't' || state == 'T');
    if (state == 'S')
        return is_reaping(thread);
    return !(is_paused || (state == 'Z' && is_outlived(thread)));
}

static int64_t all_cpu_time_ns(void)
{
    int64_t total_ns = 0;
    for (struct thread *thread = threads; thread < threads + thread_count; thread++)
        if (thread->id == thread->process)
            total_ns += cpu_time_ns(thread->id);
    return total_ns;
}

/* The stops do not tell this: a wait with no timeout makes none, and a thread that has been woken
 * makes its next only once it has had a core. So the scheduler is asked about each thread.
 *
 * One that was looked at early could be woken by one that is looked at late, and has gone to sleep
 * by then. That takes CPU time, so the processes' CPU clocks must have stood still meanwhile.
 */
bool are_all_asleep(void)
{
    static int last_at_work; /* most often, it still is */
    if (last_at_work < thread_count && is_at_work(&threads[last_at_work]))
        return false;
    int64_t before_ns = all_cpu_time_ns();
    for (int at = 0; at < thread_count; at++) {
        if (is_at_work(&threads[at])) {
            last_at_work = at;
            return false;
        }
    }
    asleep_at_cpu_ns = all_cpu_time_ns();
    return asleep_at_cpu_ns == before_ns;
}
