/* Has a Python that dies of a fault say which of its own functions was running.
 *
 * Its `faulthandler` does that, but the log must stay as it is, since a crash may be known by its
 * last lines. So it writes to the highest descriptor, at which a file in memory is put only once the
 * fault has come. system/unwinder.py reads that file.
 */
#define _GNU_SOURCE
#include <signal.h>
#include <stddef.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#pragma weak sigaction
#pragma weak syscall
__attribute__((weak)) extern void *PyImport_ImportModule(const char *);
__attribute__((weak)) extern void *PyObject_CallMethod(void *, const char *, const char *, ...);
__attribute__((weak)) extern void PyErr_Clear(void);

#define MOST_DESCRIPTORS 65536
static const int faults[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};
#define FAULTS (sizeof faults / sizeof *faults)

static long descriptor;
static void (*faulthandler)(int);

static void dump(int signal)
{
    static int has_a_file;
    if (!__atomic_exchange_n(&has_a_file, 1, __ATOMIC_SEQ_CST))
        syscall(SYS_dup2, syscall(SYS_memfd_create, "winnow-python-stack", 0L), descriptor);
    faulthandler(signal);
}

/* To be called as Python begins to run its program. A handler that is there already is left alone. */
__attribute__((visibility("hidden"))) void keep_pythons_stack(void)
{
    struct sigaction action;
    struct rlimit limit;
    if (!PyObject_CallMethod || syscall(SYS_getrlimit, (long)RLIMIT_NOFILE, &limit))
        return;
    for (size_t at = 0; at < FAULTS; at++)
        if (sigaction(faults[at], NULL, &action) || action.sa_handler != SIG_DFL)
            return;
    descriptor = (limit.rlim_cur < MOST_DESCRIPTORS ? limit.rlim_cur : MOST_DESCRIPTORS) - 1;
    void *module = PyImport_ImportModule("faulthandler");
    if (!module || !PyObject_CallMethod(module, "enable", "l", descriptor)) {
        PyErr_Clear();
        return;
    }
    for (size_t at = 0; at < FAULTS; at++) {
        sigaction(faults[at], NULL, &action);
        faulthandler = action.sa_handler;
        action.sa_handler = dump;
        sigaction(faults[at], &action, NULL);
    }
}
