/* Shows Winnow whether the main thread of a Python has died while its other threads serve on.
 *
 * The log cannot, since a traceback that was caught and logged reads alike. But Python tells an
 * audit hook of each exception that nothing has caught. What the hook has seen is kept as the name
 * of an empty mapping, which processes/tracebacks.py reads in /proc, and which no program minds.
 */
#define _GNU_SOURCE
#include <stddef.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#pragma weak syscall
__attribute__((weak)) extern int PySys_AddAuditHook(int (*)(const char *, void *, void *), void *);
__attribute__((weak)) extern void *PySys_GetObject(const char *);
__attribute__((visibility("hidden"))) void keep_pythons_stack(void);

static int begins_with(const char *text, const char *start)
{
    while (*start && *text == *start)
        text++, start++;
    return !*start;
}

static void show(const char *name, int *is_shown)
{
    long file = *is_shown ? -1 : syscall(SYS_memfd_create, name, MFD_CLOEXEC);
    if (file >= 0) {
        *is_shown = syscall(SYS_mmap, NULL, 1L, (long)PROT_NONE, (long)MAP_PRIVATE, file, 0L) != -1;
        syscall(SYS_close, file);
    }
}

static int audit(const char *event, void *arguments, void *unused)
{
    static int has_died, cuts_tracebacks;
    (void)arguments, (void)unused;
    if (begins_with(event, "sys.excepthook") && syscall(SYS_gettid) == syscall(SYS_getpid))
        show("winnow-main-thread-died", &has_died);
    else if (begins_with(event, "cpython.run_"))
        keep_pythons_stack();
    else if (!begins_with(event, "cpython.") && PySys_GetObject("tracebacklimit"))
        show("winnow-tracebacks-are-cut", &cuts_tracebacks);
    return 0;
}

/* To be called once Python has chosen its allocator, with which it frees the hook in the end. */
__attribute__((visibility("hidden"))) void watch_main_thread(void)
{
    static int is_watched;
    if (PySys_AddAuditHook && !PySys_AddAuditHook(audit, NULL))
        show("winnow-python-is-watched", &is_watched);
}
