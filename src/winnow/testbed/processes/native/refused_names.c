/* Notes each rename or link that fails with EXDEV, in a run that no timekeeper traces.
 *
 * The build is an overlay, which refuses some that a plain folder allows (clock/native/renames.c).
 * Each note is a symbolic link to the name that was refused, which refused_names.py reads.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int noted(long result, int folder, const char *name)
{
    const char *notes = result && errno == EXDEV ? getenv("WINNOW_REFUSED_NAMES") : NULL;
    if (!notes)
        return result;
    char link[PATH_MAX], path[PATH_MAX];
    snprintf(link, sizeof link, folder == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/%d", folder);
    ssize_t length = *name == '/' ? 0 : readlink(link, path, sizeof path - 1);
    length = length < 0 ? 0 : length;
    snprintf(path + length, sizeof path - length, "/%s", name);
    unsigned long hash = 0;
    for (const char *letter = path; *letter; letter++)
        hash = 131 * hash + *letter;
    snprintf(link, sizeof link, "%s/%lx", notes, hash);
    unlink(link);
    (void)!symlink(path, link);
    errno = EXDEV;
    return result;
}

int renameat2(int old_folder, const char *old, int folder, const char *name, unsigned flags)
{
    return noted(syscall(SYS_renameat2, old_folder, old, folder, name, flags), folder, name);
}

int linkat(int old_folder, const char *old, int folder, const char *name, int flags)
{
    return noted(syscall(SYS_linkat, old_folder, old, folder, name, flags), folder, name);
}

/* Each makes the call that the C library would, since a program's own filter may allow no other. */
int renameat(int old_folder, const char *old, int folder, const char *name)
{
#ifdef SYS_renameat
    return noted(syscall(SYS_renameat, old_folder, old, folder, name), folder, name);
#else
    return renameat2(old_folder, old, folder, name, 0);
#endif
}

int rename(const char *old, const char *name)
{
#ifdef SYS_rename
    return noted(syscall(SYS_rename, old, name), AT_FDCWD, name);
#else
    return renameat(AT_FDCWD, old, AT_FDCWD, name);
#endif
}

int link(const char *old, const char *name)
{
#ifdef SYS_link
    return noted(syscall(SYS_link, old, name), AT_FDCWD, name);
#else
    return linkat(AT_FDCWD, old, AT_FDCWD, name, 0);
#endif
}
