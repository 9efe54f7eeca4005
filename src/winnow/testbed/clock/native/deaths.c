/* Notices that a traced process is dying of a fault, and has its stack read while it still has one.
 *
 * Many programs catch such a signal, print something, and then raise it again, abort or exit. Others,
 * such as a JVM, take faults as a part of their work. So the registers of each caught fault are kept,
 * and count only if the process dies in that fault's handler, or of the same signal.
 *
 * A process that Winnow has marked as a server (see processes/servers.py) is held at its exit
 * until Winnow takes the mark off. So Winnow can tell its last words from what its supervisor says.
 *
 * system/unwinder.py does the reading, and system/deaths.py reads what the two write to Winnow.
 */
#include "deaths.h"

#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/socket.h>

#define MOST_KEPT 64
#define MOST_REPORTS 16 /* at a time */
#define LONGEST_READING_S 20
#define STACKS_REACH (1 << 16) /* how far from the stack pointer an overflow can strike */

struct fault {
    pid_t thread, process;
    int signal;
    /* A signal that another thread has sent finds this one anywhere, so its stack says nothing. */
    enum { OWN, OVERFLOW, SENT } origin, earlier_origin;
    registers place;
    unsigned long long earlier_at; /* where the thread last caught one, whose handler it may be in */
};

static struct fault caught[MOST_KEPT], fatal;
static pid_t stopped; /* the thread that is to end the process, which may not be the one at fault */
static int status; /* with which it ends, or minus the signal */
static struct report {
    pid_t unwinder, thread;
    int signal;
} reports[MOST_REPORTS];

static bool is_a_fault(int signal)
{
    return signal == SIGSEGV || signal == SIGBUS || signal == SIGFPE || signal == SIGILL ||
           signal == SIGABRT || signal == SIGTRAP || signal == SIGSYS;
}

static bool is_raising(long call)
{
    return call == SYS_kill || call == SYS_tkill || call == SYS_tgkill || call == SYS_rt_sigprocmask;
}

static struct fault *caught_by(pid_t thread)
{
    return &caught[thread % MOST_KEPT];
}

/* The caught fault that this signal only repeats. `kill` may have given it to another thread. */
static struct fault *repeated_by(const struct fault *new)
{
    for (int at = 0; at < MOST_KEPT; at++) {
        struct fault *old = caught_by(new->thread + at);
        if (old->process == new->process && old->signal == new->signal)
            return old;
    }
    return NULL;
}

static bool look_at(pid_t thread, int signal, struct fault *fault)
{
    stopped = thread;
    *fault = (struct fault){thread, proc_number(thread, "status", "Tgid: %ld"), signal};
    if (caught_by(thread)->thread == thread) {
        fault->earlier_at = caught_by(thread)->place.rip;
        fault->earlier_origin = caught_by(thread)->origin;
    }
    return !ptrace(PTRACE_GETREGS, thread, 0, &fault->place);
}

/* The mark is a limit that Linux has long ignored. A child inherits it, but has another id. */
static bool is_a_server(pid_t process)
{
    struct rlimit mark;
    return !prlimit(process, RLIMIT_LOCKS, NULL, &mark) && mark.rlim_cur == (rlim_t)process;
}

static bool asks_to_end(int signal)
{
    return signal == SIGTERM || signal == SIGINT || signal == SIGQUIT || signal == SIGHUP ||
           signal == SIGUSR1 || signal == SIGUSR2;
}

static void let_end(pid_t process)
{
    struct rlimit mark;
    if (is_a_server(process) && !prlimit(process, RLIMIT_LOCKS, NULL, &mark))
        prlimit(process, RLIMIT_LOCKS, &(struct rlimit){mark.rlim_max, mark.rlim_max}, NULL);
}

bool dies_of_signal(pid_t thread, int signal)
{
    siginfo_t about;
    if (asks_to_end(signal))
        let_end(proc_number(thread, "status", "Tgid: %ld"));
    if (!is_a_fault(signal) || ptrace(PTRACE_GETSIGINFO, thread, 0, &about) ||
        !look_at(thread, signal, &fatal))
        return false;
    bool is_the_kernels = about.si_code > 0;
    if (is_the_kernels && labs((long)about.si_addr - (long)fatal.place.rsp) < STACKS_REACH)
        fatal.origin = OVERFLOW;
    else if (!is_the_kernels && repeated_by(&fatal))
        fatal = *repeated_by(&fatal);
    else if (!is_the_kernels && !is_raising(fatal.place.orig_rax))
        fatal.origin = SENT;
    long survived = proc_number(thread, "status", "SigCgt: %lx") |
                    proc_number(thread, "status", "SigIgn: %lx");
    status = -signal;
    if (survived >> (signal - 1) & 1)
        *caught_by(thread) = fatal;
    return !(survived >> (signal - 1) & 1);
}

/* The thread is stopped at a call, or at its end. */
bool ends_its_process(pid_t thread, const registers *call)
{
    bool kills_itself = call->orig_rax == SYS_tgkill ? call->rdx == SIGKILL
                        : call->orig_rax == SYS_kill && call->rsi == SIGKILL;
    status = kills_itself ? -SIGKILL : (int)(call->rdi & 0xff);
    /* Only the stack can show whether it is still in the handler of the fault that it has caught. */
    bool has_caught = caught_by(thread)->thread == thread;
    bool exits = call->orig_rax == SYS_exit_group &&
                 (status || has_caught || is_a_server(proc_number(thread, "status", "Tgid: %ld")));
    if (!(exits || (kills_itself && has_caught)) || !look_at(thread, 0, &fatal))
        return false;
    return exits || fatal.process == (pid_t)call->rdi;
}

static void become_unwinder(int lifeline)
{
    const registers *at = &fatal.place;
    char facts[512];
    snprintf(facts, sizeof facts, /* the registers are in the order of DWARF */
             "%d %d %d %d %llu %d %llu %llu %llu %llu %llu %llu %llu %llu %llu %llu %llu %llu %llu "
             "%llu %llu %llu %llu",
             fatal.process, status, fatal.thread, fatal.origin, fatal.earlier_at,
             fatal.earlier_origin,
             at->rax, at->rdx, at->rcx, at->rbx, at->rsi, at->rdi, at->rbp, at->rsp,
             at->r8, at->r9, at->r10, at->r11, at->r12, at->r13, at->r14, at->r15, at->rip);
    dup2(lifeline, STDOUT_FILENO);
    dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
    prctl(PR_SET_TSC, PR_TSC_ENABLE); /* see counter.c */
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    alarm(LONGEST_READING_S);
    const char *python = getenv("WINNOW_PYTHON") ?: "";
    execl(python, python, "-I", "-S", getenv("WINNOW_UNWINDER"), facts, NULL);
    _exit(1);
}

static bool hold_while_marked(struct report *report)
{
    pid_t waiter = fork();
    if (waiter == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        for (int waited_ms = 0; waited_ms < 1000 * LONGEST_READING_S; waited_ms++)
            if (!is_a_server(fatal.process) || usleep(1000))
                break;
        _exit(0);
    }
    if (waiter > 0)
        *report = (struct report){waiter, stopped, 0};
    return waiter > 0;
}

bool begin_report(int lifeline)
{
    char path[64], news[64];
    bool has_no_fault = !fatal.signal && caught_by(stopped)->thread != stopped;
    /* No tracer sees a signal that `sigwait` takes, but by custom the status then names it. */
    bool is_unasked = status >= 0 && !asks_to_end(status - 128) && is_a_server(fatal.process);
    const char *word = has_no_fault ? "failing" : "dying";
    int size = snprintf(news, sizeof news, "\n%s %d %d\n", word, fatal.process, status);
    if (is_unasked)
        size += snprintf(news + size, sizeof news - size, "server %d\n", status);
    send(lifeline, news, size, MSG_NOSIGNAL | MSG_DONTWAIT);
    struct report *report = reports;
    while (report < reports + MOST_REPORTS && report->unwinder)
        report++;
    if (has_no_fault)
        return is_unasked && report < reports + MOST_REPORTS && hold_while_marked(report);
    snprintf(path, sizeof path, "/proc/%d/mem", fatal.thread);
    int memory = open(path, O_RDONLY); /* some systems let only its tracer open that */
    pid_t unwinder = memory < 0 || report == reports + MOST_REPORTS ? -1 : fork();
    if (unwinder == 0) {
        dup2(memory, STDIN_FILENO);
        become_unwinder(lifeline);
    }
    close(memory);
    if (unwinder < 0)
        return false;
    kill(fatal.process, SIGSTOP); /* its other threads would have died by now */
    *report = (struct report){unwinder, stopped, fatal.signal};
    return true;
}

void end_report(pid_t ended_child)
{
    for (struct report *report = reports; report < reports + MOST_REPORTS; report++)
        if (report->unwinder == ended_child) {
            report->unwinder = 0;
            ptrace(PTRACE_CONT, report->thread, 0, report->signal);
        }
}
