/* Lists the files that the run's processes open or execute, if Winnow has asked for that.
 *
 * Each goes to standard output once for reading and once for writing, at most: an "r" or a "w", the
 * absolute path, and a zero byte. Links are not resolved, and a call that then fails is listed too.
 * The new name of a renamed or linked file counts as written, since programs save data in that way.
 * Both names of a rename or link that fails with EXDEV are listed in any case, after an "x".
 * So is each file that one of the target's processes writes, and each socket that it calls:
 * after a "t", the number of its pace, and a space. A port is given as in "/dev/port/514".
 */
#include "timekeeper.h"

#include <fcntl.h>
#include <limits.h>
#include <search.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>

const struct opening_call opening_calls[] = {
    {SYS_open, 0},  {SYS_openat, 1}, {SYS_OPENAT2, 1},
    {SYS_creat, 0}, {SYS_execve, 0}, {SYS_execveat, 1},
};
const size_t opening_call_count = COUNT_OF(opening_calls);

const struct naming_call naming_calls[] = {
    {SYS_rename, 0, 1}, {SYS_renameat, 1, 3}, {SYS_renameat2, 1, 3},
    {SYS_link, 0, 1},   {SYS_linkat, 1, 3},
};
const size_t naming_call_count = COUNT_OF(naming_calls);

const struct naming_call *find_naming_call(registers *call)
{
    for (size_t at = 0; at < naming_call_count; at++)
        if (naming_calls[at].number == (long)call->orig_rax)
            return &naming_calls[at];
    return NULL;
}

static bool is_for_writing(struct thread *thread, registers *call, int path_argument)
{
    uint64_t flags = *argument(call, path_argument + 1);
    switch (call->orig_rax) {
    case SYS_execve:
    case SYS_execveat:
        return false;
    case SYS_creat:
        return true;
    case SYS_OPENAT2: /* its flags come first in a structure */
        read_memory(thread, flags, &flags, sizeof flags);
    }
    return (flags & O_ACCMODE) != O_RDONLY;
}

/* The folder from which a relative path starts, with a slash at its end. False if there is none. */
static bool find_folder(struct thread *thread, int descriptor, char folder[PATH_MAX])
{
    char link[64];
    if (descriptor == AT_FDCWD)
        snprintf(link, sizeof link, "/proc/%d/cwd", thread->id);
    else
        snprintf(link, sizeof link, "/proc/%d/fd/%d", thread->id, descriptor);
    ssize_t length = readlink(link, folder, PATH_MAX - 2);
    if (length <= 0 || *folder != '/')
        return false;
    strcpy(folder + length, length > 1 ? "/" : "");
    return true;
}

int compare_texts(const void *one, const void *other)
{
    return strcmp(one, other);
}

/* Makes a call's path absolute. If it `has_folder`, that descriptor is the argument before. */
static bool read_path(struct thread *thread, registers *call, int path_argument, bool has_folder,
                      char whole[2 * PATH_MAX])
{
    char path[PATH_MAX];
    int folder = has_folder ? (int)*argument(call, path_argument - 1) : AT_FDCWD;
    *whole = 0;
    return read_text(thread, *argument(call, path_argument), path, sizeof path) &&
           (*path == '/' || find_folder(thread, folder, whole)) && strcat(whole, path);
}

static void list_once(const char *start, const char *path)
{
    static void *listed; /* a tree of the entries so far */
    char entry[2 * PATH_MAX + 16];
    int length = snprintf(entry, sizeof entry, "%s%s", start, path);
    if (tfind(entry, &listed, compare_texts))
        return;
    tsearch(strdup(entry), &listed, compare_texts);
    (void)!write(STDOUT_FILENO, entry, length + 1);
}

static void list_as_targets(struct thread *thread, const char *path)
{
    char start[16];
    snprintf(start, sizeof start, "t%d ", thread->pace);
    list_once(start, path);
}

static void list(struct thread *thread, registers *call, int path_argument, bool has_folder, char use)
{
    char path[2 * PATH_MAX];
    bool is_asked_for = notes_files || use == 'x', is_targets = thread->is_targets && use == 'w';
    if (!(is_asked_for || is_targets) || !read_path(thread, call, path_argument, has_folder, path))
        return;
    if (is_asked_for)
        list_once((char[]){use, 0}, path);
    if (is_targets)
        list_as_targets(thread, path);
}

static void list_called_socket(struct thread *thread, registers *call)
{
    struct sockaddr_un address = {0};
    socklen_t size = earlier((socklen_t)*argument(call, 2), sizeof address - 1);
    if (!read_memory(thread, *argument(call, 1), &address, size))
        return;
    const unsigned char *port = (unsigned char *)address.sun_path; /* in both versions of IP */
    if (address.sun_family == AF_INET || address.sun_family == AF_INET6)
        snprintf(address.sun_path, sizeof address.sun_path, "/dev/port/%d", port[0] << 8 | port[1]);
    else if (address.sun_family != AF_UNIX)
        return;
    if (*address.sun_path == '/')
        list_as_targets(thread, address.sun_path);
}

/* The thread has stopped at the start of any call. */
void note_opened_file(struct thread *thread, registers *call)
{
    if (call->orig_rax == SYS_connect && thread->is_targets)
        list_called_socket(thread, call);
    for (size_t at = 0; at < opening_call_count; at++)
        if (opening_calls[at].number == (long)call->orig_rax) {
            int path = opening_calls[at].path_argument;
            list(thread, call, path, path, is_for_writing(thread, call, path) ? 'w' : 'r');
        }
    const struct naming_call *naming = find_naming_call(call);
    if (naming)
        list(thread, call, naming->new_argument, naming->old_argument, 'w');
}

/* The thread has stopped at the end of such a call, which has failed with EXDEV. */
void note_refused_naming(struct thread *thread, registers *call)
{
    const struct naming_call *naming = find_naming_call(call);
    list(thread, call, naming->old_argument, naming->old_argument, 'x');
    list(thread, call, naming->new_argument, naming->old_argument, 'x');
}
