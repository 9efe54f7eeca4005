/* Follows one command that runs on the machine's own clock, only to see its processes die.
 *
 * There is no filter and no other vDSO here. A thread stops only when it is born, takes a signal,
 * starts a program or ends. Standard output is the reaper's socket to Winnow.
 */
#include "deaths.h"

#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#define ERESTART_UNLESS_HANDLED 514
#define SYS_EPOLL_PWAIT2 441
#define KNOWS_ITS_TIME 0x776f6e6e69572e2eL /* see processes/native/ignored_signals.c */
#define MOST_SHIELDS 256
#define BIT_OF(signal) (1UL << ((signal) - 1))

/* A process has only one tracer. So a debugger is let go of, and so is a program with a sanitizer,
 * which traces itself to find leaks. A program's list of imports is near its beginning. */
static bool needs_to_be_untraced(pid_t process)
{
    static const char *const imports[] = {"ptrace", "__asan_init", "__lsan_init"};
    static char start[1 << 20];
    struct stat about = {0};
    FILE *program = open_proc(process, "exe");
    size_t size = program ? fread(start, 1, sizeof start, program) : 0;
    if (program) {
        fstat(fileno(program), &about);
        fclose(program);
    }
    for (size_t at = 0; at < COUNT_OF(imports); at++) {
        char name[32] = {0};
        if (memmem(start, size, name, snprintf(name + 1, sizeof name - 1, "%s", imports[at]) + 2))
            return true;
    }
    return about.st_mode & S_ISUID;
}

/* A thread whose call was begun again, with the signals that it ignores blocked until that ends. */
static struct shield {
    pid_t thread;
    uint64_t own_mask;
    bool has_entered;
} shields[MOST_SHIELDS];

static struct shield *shield_of(pid_t thread)
{
    for (struct shield *shield = shields; shield < shields + MOST_SHIELDS; shield++)
        if (shield->thread == thread)
            return shield;
    return NULL;
}

/* The kernel drops a signal that a program ignores, unless the program is traced. A call such as
 * `recv` with a timeout then fails with EINTR. So it is begun again, and no further such signal can
 * make it later still. The timer of a timed epoll_wait must not be late. So that call goes back to
 * Winnow's library, which knows how much time is left, or else keeps its EINTR, as after a pause. */
static bool hides_ignored_signal(pid_t thread, int signal)
{
    registers call;
    if (ptrace(PTRACE_GETREGS, thread, 0, &call) || (long)call.orig_rax < 0 ||
        ((long)call.rax != -EINTR && (long)call.rax != -ERESTART))
        return false;
    bool is_epoll = call.orig_rax == SYS_epoll_wait || call.orig_rax == SYS_epoll_pwait;
    uint64_t by_default = BIT_OF(SIGCHLD) | BIT_OF(SIGURG) | BIT_OF(SIGWINCH);
    uint64_t ignored = proc_number(thread, "status", "SigIgn: %lx") |
                       (by_default & ~proc_number(thread, "status", "SigCgt: %lx"));
    if ((long)call.rax == -ERESTART) { /* a handled signal that comes too must still be seen */
        call.rax = -EINTR;
        if (is_epoll && !(ignored & BIT_OF(signal)))
            ptrace(PTRACE_SETREGS, thread, 0, &call);
        return false;
    }
    bool knows_its_time = is_epoll && (int)call.r10 >= 0 &&
        ptrace(PTRACE_PEEKDATA, thread, call.rsi + sizeof(uint32_t), 0) == KNOWS_ITS_TIME;
    if (knows_its_time && !(ignored & BIT_OF(signal))) /* nor may an ignored one that follows hide it */
        ptrace(PTRACE_POKEDATA, thread, call.rsi + sizeof(uint32_t), 0);
    if (ignored & BIT_OF(signal) && knows_its_time) {
        call.rax = -ERESTART;
        ptrace(PTRACE_SETREGS, thread, 0, &call);
        return false;
    }
    struct shield *shield = shield_of(0);
    if (!(ignored & BIT_OF(signal)) || (is_epoll && (int)call.r10 >= 0) ||
        call.orig_rax == SYS_EPOLL_PWAIT2 || !shield ||
        ptrace(PTRACE_GETSIGMASK, thread, sizeof ignored, &shield->own_mask))
        return false;
    *shield = (struct shield){thread, shield->own_mask};
    ignored |= shield->own_mask;
    call.rax = -ERESTART_UNLESS_HANDLED;
    ptrace(PTRACE_SETSIGMASK, thread, sizeof ignored, &ignored);
    return !ptrace(PTRACE_SETREGS, thread, 0, &call);
}

/* True at the start of the call. Any other stop gives the thread its own mask back. */
static bool stays_shielded(pid_t thread, bool is_at_a_call)
{
    struct shield *shield = shield_of(thread);
    if (shield && is_at_a_call && !shield->has_entered)
        return shield->has_entered = true;
    if (shield) {
        ptrace(PTRACE_SETSIGMASK, thread, sizeof shield->own_mask, &shield->own_mask);
        shield->thread = 0;
    }
    return false;
}

static void serve_stop(pid_t thread, int signal, int event)
{
    bool is_at_a_call = signal == (SIGTRAP | 0x80);
    if (stays_shielded(thread, is_at_a_call) ||
        (!event && !is_at_a_call && hides_ignored_signal(thread, signal))) {
        ptrace(PTRACE_SYSCALL, thread, 0, 0);
        return;
    }
    if (event == PTRACE_EVENT_STOP && signal != SIGTRAP) {
        ptrace(PTRACE_LISTEN, thread, 0, 0); /* it stays paused until SIGCONT */
        return;
    }
    registers call;
    bool is_at_its_end = event == PTRACE_EVENT_EXIT && !ptrace(PTRACE_GETREGS, thread, 0, &call);
    bool is_dying = event ? is_at_its_end && ends_its_process(thread, &call)
                          : dies_of_signal(thread, signal);
    if (is_dying && begin_report(STDOUT_FILENO))
        return;
    bool lets_go = event == PTRACE_EVENT_EXEC && needs_to_be_untraced(thread);
    ptrace(lets_go ? PTRACE_DETACH : PTRACE_CONT, thread, 0, event || is_at_a_call ? 0 : signal);
}

/* It closes standard error once it has attached, or failed to. If it is killed, the command runs on. */
int watch_for_deaths(pid_t reaper)
{
    long options = PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                   PTRACE_O_TRACEEXEC | PTRACE_O_TRACEEXIT | PTRACE_O_TRACESYSGOOD;
    signal(SIGCHLD, SIG_DFL);
    ptrace(PTRACE_SEIZE, reaper, 0, options);
    dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
    int status;
    for (pid_t thread; (thread = waitpid(-1, &status, __WALL)) > 0;)
        if (WIFSTOPPED(status))
            serve_stop(thread, WSTOPSIG(status), status >> 16);
        else if (thread == reaper)
            break;
        else if (!stays_shielded(thread, false)) /* which only forgets one that has ended */
            end_report(thread);
    return 0;
}
