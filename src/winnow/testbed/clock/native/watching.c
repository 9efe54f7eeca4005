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

/* Even an ignored signal interrupts a traced thread's epoll_wait. A wait with a timeout is left
 * with its EINTR, as after a pause, because to begin it again would make it end late. */
static void resume_endless_wait(pid_t thread)
{
    registers call;
    if (ptrace(PTRACE_GETREGS, thread, 0, &call) || (long)call.rax != -EINTR)
        return;
    if ((call.orig_rax == SYS_epoll_wait || call.orig_rax == SYS_epoll_pwait) && (int)call.r10 < 0) {
        call.rax = -ERESTART_UNLESS_HANDLED;
        ptrace(PTRACE_SETREGS, thread, 0, &call);
    }
}

static void serve_stop(pid_t thread, int signal, int event)
{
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
    if (!event && signal != SIGSTOP)
        resume_endless_wait(thread);
    bool lets_go = event == PTRACE_EVENT_EXEC && needs_to_be_untraced(thread);
    ptrace(lets_go ? PTRACE_DETACH : PTRACE_CONT, thread, 0, event ? 0 : signal);
}

/* It closes standard error once it has attached, or failed to. If it is killed, the command runs on. */
int watch_for_deaths(pid_t reaper)
{
    long options = PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                   PTRACE_O_TRACEEXEC | PTRACE_O_TRACEEXIT;
    signal(SIGCHLD, SIG_DFL);
    ptrace(PTRACE_SEIZE, reaper, 0, options);
    dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
    int status;
    for (pid_t thread; (thread = waitpid(-1, &status, __WALL)) > 0;)
        if (WIFSTOPPED(status))
            serve_stop(thread, WSTOPSIG(status), status >> 16);
        else if (thread == reaper)
            break;
        else
            end_report(thread);
    return 0;
}
