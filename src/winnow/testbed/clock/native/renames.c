/* Lets a program rename in its build as in any folder, though that is an overlay (builds/view.py).
 *
 * The kernel refuses, with EXDEV, to rename a folder of an overlay's lower layer, or anything across
 * its edge. The timekeeper then copies and deletes it, and lets the call succeed.
 *
 * A copy is not the same to a process that has the original open, and it is no hard link. In those
 * cases the call fails, and Winnow is told, so that it blames no later failure on the controller.
 * That ends once something has taken the new name, as when the program has made a copy instead.
 */
#include "timekeeper.h"

#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <mntent.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#define NAME_OF_OVERLAYS "winnow-build" /* builds/view.py has the same */
#define RESOLVING_IN_ROOT 0x10          /* a flag of openat2 */

const struct naming_call naming_calls[] = {
    {SYS_rename, 0, 1, true}, {SYS_renameat, 1, 3, true}, {SYS_renameat2, 1, 3, true},
    {SYS_link, 0, 1, false},  {SYS_linkat, 1, 3, false},
};
const size_t naming_call_count = COUNT_OF(naming_calls);

struct place {
    int folder;          /* a descriptor, which leads into the run's mounts */
    char path[PATH_MAX]; /* as the run knows it, with no links but for the last part */
    char way[PATH_MAX];  /* by which the timekeeper and its child reach it */
};

static bool read_link(const char *link, char target[PATH_MAX])
{
    ssize_t length = readlink(link, target, PATH_MAX - 1);
    target[length > 0 ? length : 0] = 0;
    return length > 0;
}

static bool is_within(const char *path, const char *folder)
{
    size_t length = strlen(folder);
    return !strncmp(path, folder, length) && (!path[length] || path[length] == '/');
}

/* No link on the way may lead into the timekeeper's own mounts, where the build has no overlay. */
static bool find_place(struct thread *thread, registers *call, int path_argument, struct place *place)
{
    char path[2 * PATH_MAX], link[64];
    if (!read_path(thread, call, path_argument, find_naming_call(call)->old_argument, path))
        return false;
    for (char *last = path + strlen(path) - 1; last > path && *last == '/'; last--)
        *last = 0;
    char *name = strrchr(path, '/');
    *name++ = 0;
    snprintf(link, sizeof link, "/proc/%d/root", thread->id);
    int root = open(link, O_PATH);
    uint64_t how[] = {O_PATH | O_DIRECTORY, 0, RESOLVING_IN_ROOT};
    place->folder = syscall(SYS_OPENAT2, root, *path ? path : "/", how, sizeof how);
    close(root);
    snprintf(link, sizeof link, "/proc/self/fd/%d", place->folder);
    char folder[PATH_MAX];
    return read_link(link, folder) && strcmp(name, ".") && strcmp(name, "..") &&
           snprintf(place->path, PATH_MAX, "%s/%s", folder, name) < PATH_MAX &&
           snprintf(place->way, PATH_MAX, "%s/%s", link, name) < PATH_MAX;
}

static bool is_in_the_build(const struct thread *thread, const struct place *place)
{
    bool is_found = false;
    FILE *mounts = open_proc(thread->id, "mounts");
    for (struct mntent *mount; mounts && !is_found && (mount = getmntent(mounts));)
        is_found = !strcmp(mount->mnt_fsname, NAME_OF_OVERLAYS) && is_within(place->path, mount->mnt_dir);
    if (mounts)
        fclose(mounts);
    return is_found;
}

/* Whether the process has it or anything below it open, as its working folder, or as shared memory. */
static bool is_held_by(pid_t process, const char *path)
{
    char link[PATH_MAX], text[PATH_MAX], rights[5];
    snprintf(link, sizeof link, "/proc/%d/cwd", process);
    bool is_held = read_link(link, text) && is_within(text, path);
    snprintf(link, sizeof link, "/proc/%d/fd", process);
    DIR *descriptors = opendir(link);
    for (struct dirent *entry; descriptors && (entry = readdir(descriptors));) {
        snprintf(link, sizeof link, "/proc/%d/fd/%s", process, entry->d_name);
        is_held |= read_link(link, text) && is_within(text, path);
    }
    if (descriptors)
        closedir(descriptors);
    FILE *maps = open_proc(process, "maps");
    while (maps && fscanf(maps, "%*s %4s%4095[^\n]", rights, text) == 2)
        is_held |= rights[3] == 's' && is_within(strchrnul(text, '/'), path);
    if (maps)
        fclose(maps);
    return is_held;
}

static bool succeeds(const char *program, const char *option, const char *first, const char *second)
{
    int status = -1;
    pid_t child = fork();
    if (child == 0) {
        prctl(PR_SET_TSC, PR_TSC_ENABLE); /* see counter.c */
        dup2(open("/dev/null", O_WRONLY), STDERR_FILENO);
        execl(program, program, option, first, second, NULL);
        _exit(1);
    }
    return child > 0 && waitpid(child, &status, 0) == child && status == 0;
}

/* The copy gets its name by a real rename. So no reader finds half a file there, or none, and the
 * kernel gives its usual error if that name is taken. */
static long move(const struct place *from, const struct place *to, unsigned flags)
{
    for (const struct group *group = groups; group; group = group->next)
        if (is_held_by(group->id, from->path))
            return -EXDEV;
    char copy[80];
    snprintf(copy, sizeof copy, "/proc/self/fd/%d/.winnow-%d-%lx", to->folder, getpid(), (long)now_ns());
    long result = -EXDEV;
    if (succeeds("/bin/cp", "-aT", from->way, copy))
        result = syscall(SYS_renameat2, AT_FDCWD, copy, AT_FDCWD, to->way, flags) ? -errno : 0;
    return succeeds("/bin/rm", "-rf", result ? copy : from->way, NULL) ? result : -EXDEV;
}

/* What the call returns in a plain folder, or -EXDEV if that cannot be brought about. */
static long rename_by_copying(const struct thread *thread, registers *call, const struct place *from,
                              const struct place *to)
{
    unsigned flags = call->orig_rax == SYS_renameat2 ? *argument(call, 4) : 0;
    struct stat status;
    /* A process that has become another user must not get the timekeeper's rights. */
    if (flags & ~RENAME_NOREPLACE || proc_number(thread->id, "status", "Uid: %*d %*d %*d %ld") != geteuid())
        return -EXDEV;
    if (lstat(from->way, &status))
        return -errno;
    if (flags && !lstat(to->way, &status))
        return -EEXIST;
    return move(from, to, flags);
}

const struct naming_call *find_naming_call(registers *call)
{
    for (size_t at = 0; at < naming_call_count; at++)
        if (naming_calls[at].number == (long)call->orig_rax)
            return &naming_calls[at];
    return NULL;
}

static struct refusal {
    char old_name[200];
    struct place to;
    struct timespec changed; /* of what had that name then */
} refusals[64];
static size_t refusal_count;
static bool has_more_refusals;

static struct timespec last_change_of(const struct place *place)
{
    struct stat status;
    return lstat(place->way, &status) ? (struct timespec){0} : status.st_ctim;
}

const char *refused_name(void)
{
    for (size_t at = refusal_count; at--;) {
        struct timespec now = last_change_of(&refusals[at].to);
        if (now.tv_sec && memcmp(&now, &refusals[at].changed, sizeof now)) {
            close(refusals[at].to.folder);
            refusals[at] = refusals[--refusal_count];
        }
    }
    return refusal_count ? refusals[0].old_name : has_more_refusals ? "many files" : "";
}

/* It takes the new place's descriptor over. */
static void note_refusal(const struct place *from, struct place *to)
{
    refused_name(); /* which makes room */
    if (refusal_count == COUNT_OF(refusals)) {
        has_more_refusals = true;
        return;
    }
    struct refusal *refusal = &refusals[refusal_count++];
    *refusal = (struct refusal){"", *to, last_change_of(to)};
    snprintf(refusal->old_name, sizeof refusal->old_name, "%.199s", basename(from->path));
    to->folder = -1;
}

/* The thread has stopped at the end of such a call, which has failed with EXDEV. */
void finish_refused_naming(struct thread *thread, registers *call)
{
    const struct naming_call *kind = find_naming_call(call);
    struct place from = {-1}, to = {-1};
    if (find_place(thread, call, kind->old_argument, &from) &&
        find_place(thread, call, kind->new_argument, &to) &&
        (is_in_the_build(thread, &from) || is_in_the_build(thread, &to))) {
        call->rax = kind->moves ? rename_by_copying(thread, call, &from, &to) : -EXDEV;
        has_helped = true;
        ptrace(PTRACE_SETREGS, thread->id, 0, call);
        if ((long)call->rax == -EXDEV)
            note_refusal(&from, &to);
    }
    close(from.folder);
    close(to.folder);
}
