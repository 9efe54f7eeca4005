/* Notes each rename or link that fails with EXDEV, in a run that no timekeeper traces.
 *
 * The build is an overlay, which refuses some that a plain folder allows (clock/native/renames.c).
 * Each note is a symbolic link whose text is the two names, which refused_names.py reads.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static size_t write_path(char path[PATH_MAX / 2], int folder, const char *name)
{
    char link[32];
    snprintf(link, sizeof link, folder == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/%d", folder);
    ssize_t length = *name == '/' ? 0 : readlink(link, path, PATH_MAX / 2 - 1);
    length = length < 0 ? 0 : length;
    snprintf(path + length, PATH_MAX / 2 - length, "/%s", name);
    return strlen(path);
}

static int noted(long result, int old_folder, const char *old, int folder, const char *name)
{
    const char *notes = result && errno == EXDEV ? getenv("WINNOW_REFUSED_NAMES") : NULL;
    if (!notes)
        return result;
    char link[PATH_MAX], path[PATH_MAX];
    size_t length = write_path(path, old_folder, old);
    path[length++] = '\n';
    write_path(path + length, folder, name);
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
    return noted(syscall(SYS_renameat2, old_folder, old, folder, name, flags), old_folder, old,
                 folder, name);
}

int linkat(int old_folder, const char *old, int folder, const char *name, int flags)
{
    return noted(syscall(SYS_linkat, old_folder, old, folder, name, flags), old_folder, old,
                 folder, name);
}

/* Each makes the call that the C library would, since a program's own filter may allow no other. */
int renameat(int old_folder, const char *old, int folder, const char *name)
{
#ifdef SYS_renameat
    return noted(syscall(SYS_renameat, old_folder, old, folder, name), old_folder, old,
                 folder, name);
#else
    return renameat2(old_folder, old, folder, name, 0);
#endif
}

int rename(const char *old, const char *name)
{
#ifdef SYS_rename
    return noted(syscall(SYS_rename, old, name), AT_FDCWD, old, AT_FDCWD, name);
#else
    return renameat(AT_FDCWD, old, AT_FDCWD, name);
#endif
}

int link(const char *old, const char *name)
{
#ifdef SYS_link
    return noted(syscall(SYS_link, old, name), AT_FDCWD, old, AT_FDCWD, name);
#else
    return linkat(AT_FDCWD, old, AT_FDCWD, name, 0);
#endif
}
