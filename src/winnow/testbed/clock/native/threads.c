/* Follows every thread of the run, and deals with its ptrace stops. */
#include "deaths.h"
#include "faults.h"
#include "timekeeper.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/wait.h>

struct thread *threads;
int thread_count;
struct group *groups;

#define MOST_IDS (1 << 22) /* the kernel's PID_MAX_LIMIT */
#define GONE -1
#define MOST_STOPS_AT_ONCE 32
/* For each id, the thread's place in `threads`, counted from 1. It is 0 if it never was ours. */
static int places[MOST_IDS];
static bool is_ending; /* the call at which a thread has just stopped ends its process badly */

struct thread *find_thread(pid_t id)
{
    return was_ever_ours(id) && places[id] != GONE ? &threads[places[id] - 1] : NULL;
}

bool was_ever_ours(pid_t id)
{
    return id > 0 && id < MOST_IDS && places[id];
}

struct group *find_group(pid_t process)
{
    struct group *group = groups;
    while (group && group->id != process)
        group = group->next;
    return group;
}

static struct group *join_group(pid_t process)
{
    struct group *group = find_group(process);
    if (!group) {
        group = malloc(sizeof *group);
        *group = (struct group){process, groups, .catches_faults = is_catching_faults(process)};
        groups = group;
    }
    if (++group->thread_count == CROWD_THREADS && !group->has_cpu_timer)
        group->has_cpu_timer = keep_cpu_total(process, &group->cpu_timer);
    return group;
}

static void leave_group(struct group *group)
{
    if (--group->thread_count)
        return;
    struct group **link = &groups;
    while (*link != group)
        link = &(*link)->next;
    *link = group->next;
    if (group->has_cpu_timer)
        timer_delete(group->cpu_timer);
    free(group);
}

static int open_threads_file(pid_t id, const char *name)
{
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/task/%d/%s", id, id, name);
    return open(path, O_RDONLY);
}

/* It may move the others in memory. */
static struct thread *add(pid_t id)
{
    threads = realloc(threads, (thread_count + 1) * sizeof *threads);
    struct thread *thread = &threads[thread_count++];
    places[id] = thread_count;
    *thread = (struct thread){.id = id, .socket_deadline_ns = NEVER, .times_run = -1};
    thread->process = proc_number(id, "status", "Tgid: %ld");
    struct thread *parent =
        find_thread(thread->process == id ? proc_number(id, "status", "PPid: %ld") : thread->process);
    if (parent && thread->process == id)
        parent->group->has_forked = true;
    thread->lead_at_start_ns = *lead_ns;
    thread->pace = parent ? parent->pace : 0;
    thread->flushes_lines = parent && parent->flushes_lines;
    thread->is_targets = parent && parent->is_targets;
    thread->seed = parent ? parent->seed : 0;
    thread->group = join_group(thread->process);
    note_awake(thread);
    thread->stat_file = open_threads_file(id, "stat");
    thread->bed_file = open_threads_file(id, "wchan");
    if (thread->stat_file < 0)
        stop_skipping(thread->process, "cannot be looked at in /proc");
    return thread;
}

static void forget(pid_t id)
{
    struct thread *thread = find_thread(id);
    if (thread) {
        note_awake(thread);
        /* The end of a process is told to its parent, and that of any thread to its children. */
        may_have_signalled |= id == thread->process || thread->group->has_forked;
        leave_group(thread->group);
        close(thread->stat_file);
        close(thread->bed_file);
        *thread = threads[--thread_count];
        places[thread->id] = places[id];
        places[id] = GONE;
    }
}

/* All that it starts is traced too. If the timekeeper ends, the kernel kills them all. */
bool adopt(pid_t process, int pace, bool flushes_lines, bool is_targets, uint64_t seed)
{
    long options = PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE |
                   PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACEEXEC |
                   PTRACE_O_EXITKILL;
    if (ptrace(PTRACE_SEIZE, process, 0, options)) {
        stop_skipping(0, "could not be traced, as ptrace is not allowed here");
        return false;
    }
    struct thread *reaper = add(process);
    reaper->pace = pace;
    reaper->flushes_lines = flushes_lines;
    reaper->is_targets = is_targets;
    reaper->seed = seed;
    reaper->is_reaper = true;
    return true;
}

/* Tells Winnow through the socket of the reaper above the dying process. */
static bool is_held_for_a_report(struct thread *thread)
{
    while (thread && !thread->is_reaper)
        thread = find_thread(proc_number(thread->id, "status", "PPid: %ld"));
    int lifeline = thread && thread->is_targets ? borrow_descriptor(thread->id, STDIN_FILENO) : -1;
    bool is_held = lifeline >= 0 && begin_report(lifeline);
    close(lifeline);
    return is_held;
}

/* The filter has stopped the thread at the start of a call. */
static void begin_call(struct thread *thread)
{
    registers call;
    long result;
    if (thread->hand_over_step || ptrace(PTRACE_GETREGS, thread->id, 0, &call))
        return;
    thread->may_be_napping = false;
    note_opened_file(thread, &call);
    if (thread->bed.is_private && may_wait_on_a_shared_futex(&call))
        thread->bed = (struct bed){0}; /* the kernel's function is the same for both kinds */
    if (begin_wait(thread, &call) || begin_file_call(thread, &call) || begin_open(thread, &call) ||
        begin_network_call(thread, &call))
        return;
    switch (call.orig_rax) {
    case SYS_seccomp:
    case SYS_prctl:
        has_own_filter = true;
        break;
    case SYS_wait4:
    case SYS_waitid:
        thread->waits_for_children = true;
        break;
    case SYS_kill:
    case SYS_tkill:
    case SYS_tgkill:
    case SYS_rt_sigqueueinfo:
    case SYS_rt_tgsigqueueinfo:
    case SYS_pidfd_send_signal:
        may_have_signalled = true;
        is_ending = ends_its_process(thread->id, &call);
        if ((call.orig_rax == SYS_tgkill ? call.rdx : call.rsi) == SIGABRT)
            find_blocked_refusals(thread->pace);
        break;
    case SYS_exit_group:
        may_have_signalled = true; /* its other threads are killed */
        is_ending = ends_its_process(thread->id, &call);
        find_blocked_refusals(thread->pace);
        break;
    case SYS_fcntl: /* with these it asks the kernel for a signal whenever data comes */
    case SYS_ioctl:
    case SYS_mq_notify:
        may_wake_unseen |= !thread->is_reaper; /* which asks only for a kill at its own end */
        break;
    case SYS_connect:
        thread->has_result_to_see = abstract_name_in(thread, &call) != 0;
        break;
    case SYS_bind:
        has_helped |= abstract_name_in(thread, &call) != 0;
        note_abstract_name(abstract_name_in(thread, &call), false);
        thread->has_result_to_see = may_skip;
        break;
    case SYS_socket:
    case SYS_listen:
    case SYS_times:
    case SYS_adjtimex:
    case SYS_clock_adjtime:
    case SYS_rt_sigaction:
        thread->has_result_to_see = true;
        break;
    case SYS_io_uring_setup:
    case SYS_io_setup:
        stop_skipping(thread->process, "uses io_uring or Linux AIO, whose waits cannot be seen");
        break;
    default:
        if (find_naming_call(&call))
            thread->has_result_to_see = true;
        else if (answer_clock_call(thread, &call, &result) || answer_timer_call(thread, &call, &result) ||
                 answer_entropy_call(thread, &call, &result)) {
            call.orig_rax = -1; /* the kernel then passes the call over, and returns rax */
            call.rax = result;
            ptrace(PTRACE_SETREGS, thread->id, 0, &call);
        }
    }
}

static void see_result(struct thread *thread)
{
    registers call;
    thread->has_result_to_see = false;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &call))
        return;
    if (call.orig_rax == SYS_connect) {
        note_abstract_name(abstract_name_in(thread, &call), (long)call.rax == -ECONNREFUSED);
        return;
    }
    if (call.orig_rax == SYS_bind && (long)call.rax == -EADDRINUSE)
        note_refused_bind(thread, &call);
    if ((long)call.rax == -EXDEV && find_naming_call(&call))
        note_refused_naming(thread, &call);
    if (call.orig_rax == SYS_bind || find_naming_call(&call) || (long)call.rax < 0 ||
        finish_open(thread, &call))
        return;
    if (call.orig_rax == SYS_rt_sigaction)
        thread->group->catches_faults = is_catching_faults(thread->id);
    else if (call.orig_rax == SYS_listen)
        opened_listeners++;
    else if (call.orig_rax == SYS_socket)
        note_socket(thread->process, thread->pace, call.rax);
    else if (call.orig_rax == SYS_adjtimex || call.orig_rax == SYS_clock_adjtime)
        add_lead_to_timex(thread, &call);
    else if (!finish_file_call(thread, &call))
        add_lead_to_ticks(thread, &call);
}

/* The thread has stopped at the end of a call, as it was told to. */
static void finish_call(struct thread *thread)
{
    if (thread->hand_over_step)
        continue_hand_over(thread);
    else if (thread->resumes_socket_wait)
        follow_resumed_wait(thread);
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
        bool had_forked = before.group->has_forked;
        forget(other);
        forget(id);
        forget_timers(id, true);
        struct thread *renewed = add(id);
        renewed->pace = before.pace;
        renewed->flushes_lines = before.flushes_lines;
        renewed->is_targets = before.is_targets;
        renewed->seed = before.seed;
        renewed->lead_at_start_ns = before.lead_at_start_ns;
        renewed->hand_over_step = 1;
        renewed->group->catches_faults = false;
        renewed->group->has_forked = had_forked;
        renewed->group->detours = 0;
    } else if (event >= PTRACE_EVENT_FORK && event <= PTRACE_EVENT_CLONE) {
        /* The new thread may be slow to make its first stop, and must count as busy until then.
         * It may also have come and gone already, and is then no longer ours to wait for. */
        int flags = WEXITED | WSTOPPED | WNOHANG | WNOWAIT | __WALL;
        ptrace(PTRACE_GETEVENTMSG, id, 0, &other);
        if (!find_thread(other) && !waitid(P_PID, other, &(siginfo_t){0}, flags))
            add(other);
        /* Two processes that share their memory share their private futexes too. */
        struct thread *maker = find_thread(id), *made = find_thread(other);
        if (event != PTRACE_EVENT_VFORK && maker && made && maker->process != made->process)
            may_wake_unseen |= !syscall(SYS_kcmp, id, other, KCMP_VM, 0, 0);
    }
    struct thread *thread = find_thread(id) ?: add(id);
    is_ending = false;
    bool is_at_a_call = signal == (SIGTRAP | 0x80);
    note_awake(thread);
    may_have_signalled |= thread->is_paused; /* its parent is told that it goes on */
    if (thread->is_socket_timing_out)
        finish_socket_wait(thread);
    thread->is_paused = event == PTRACE_EVENT_STOP && signal != SIGTRAP;
    if (thread->is_paused) {
        may_have_signalled = true;
        ptrace(PTRACE_LISTEN, id, 0, 0); /* it stays so until SIGCONT */
        return;
    }
    if (thread->swap.call && (is_at_a_call || event == PTRACE_EVENT_SECCOMP))
        continue_swap(thread);
    else if (event == PTRACE_EVENT_SECCOMP)
        begin_call(thread);
    else if (is_at_a_call)
        finish_call(thread);
    else if (!event && signal == SIGSEGV && answer_counter(thread))
        signal = 0;
    else if (!event && signal == SIGXFSZ && answer_refused_write(thread))
        signal = 0;
    else if (!event) {
        if (dies_of_signal(id, signal) && is_held_for_a_report(thread))
            return;
        tell_of_overruns(thread, signal);
        hide_ignored_signal(thread, signal);
    }
    if (is_ending && is_held_for_a_report(thread))
        return;
    bool is_in_a_call = thread->wait == WAITING || thread->hand_over_step ||
                        thread->has_result_to_see || thread->swap.call || thread->resumes_socket_wait;
    int passed_on = event || is_at_a_call ? 0 : signal;
    ptrace(is_in_a_call ? PTRACE_SYSCALL : PTRACE_CONT, id, 0, passed_on);
}

/* False if no such thread has stopped or ended. */
bool serve_one(pid_t wanted)
{
    int status;
    pid_t id = waitpid(wanted, &status, __WALL | WNOHANG);
    if (id > 0 && WIFSTOPPED(status)) {
        serve_stop(id, WSTOPSIG(status), status >> 16);
    } else if (id > 0) {
        may_have_signalled |= WIFSIGNALED(status);
        end_report(id);
        forget(id);
        forget_timers(id, false);
    }
    return id > 0;
}

/* Threads may keep stopping, and Winnow must not wait for its answer meanwhile. So this serves only
 * so many, and says if more may be left. */
bool serve_all_stops(void)
{
    for (int round = 0; round <= earlier(thread_count, MOST_STOPS_AT_ONCE); round++)
        if (!serve_one(-1))
            return false;
    return true;
}
