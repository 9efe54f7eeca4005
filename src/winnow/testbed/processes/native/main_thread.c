/* Shows Winnow whether the main thread of a Python has died while its other threads serve on.
 *
 * The log cannot, since a traceback that was caught and logged reads alike. But Python tells an
 * audit hook of each exception that nothing has caught. What the hook has seen is kept as the name
 * of an empty mapping, which processes/tracebacks.py reads in /proc, and which no program minds.
 *
 * To list the mappings of a process with a thousand threads is dear. So the one that says "watched"
 * has two pages, and loses the second at a death. While it is whole, no other need be looked at.
 */
#define _GNU_SOURCE
#include <stddef.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE_BYTES 4096L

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

/* Each is the address of its mapping, or 0 while it has none. */
static long is_watched, has_died, cuts_tracebacks;

static void show(const char *name, long *sign, long size)
{
    long file = *sign ? -1 : syscall(SYS_memfd_create, name, MFD_CLOEXEC);
    if (file >= 0) {
        long address = syscall(SYS_mmap, NULL, size, (long)PROT_NONE, (long)MAP_PRIVATE, file, 0L);
        *sign = address == -1 ? 0 : address;
        syscall(SYS_close, file);
    }
}

static void show_death(void)
{
    if (has_died)
        return;
    show("winnow-main-thread-died", &has_died, PAGE_BYTES);
    if (has_died && is_watched)
        syscall(SYS_munmap, is_watched + PAGE_BYTES, PAGE_BYTES);
}

static int audit(const char *event, void *arguments, void *unused)
{
    (void)arguments, (void)unused;
    if (begins_with(event, "sys.excepthook") && syscall(SYS_gettid) == syscall(SYS_getpid))
        show_death();
    else if (begins_with(event, "cpython.run_"))
        keep_pythons_stack();
    else if (!begins_with(event, "cpython.") && PySys_GetObject("tracebacklimit"))
        show("winnow-tracebacks-are-cut", &cuts_tracebacks, PAGE_BYTES);
    return 0;
}

/* To be called once Python has chosen its allocator, with which it frees the hook in the end. */
__attribute__((visibility("hidden"))) void watch_main_thread(void)
{
    if (PySys_AddAuditHook && !PySys_AddAuditHook(audit, NULL))
        show("winnow-python-is-watched", &is_watched, 2 * PAGE_BYTES);
}
