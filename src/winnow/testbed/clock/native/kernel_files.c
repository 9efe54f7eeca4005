/* The kernel's files that show a time, such as /proc/uptime. They all go by the machine's clock.
 *
 * A filter cannot tell which file a `read` is of, and a path can be spelt in many ways. So each
 * `open` is stopped at its end, and the kernel is asked what was opened. If that is in the table
 * below, the thread is made to swap it for a file of the timekeeper's, a *stand-in*, which shows the
 * controller's clock. If there is no stand-in, the run must do without skipping.
 */
#include "timekeeper.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <linux/magic.h>
#include <search.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#define START_FIELD 22   /* of a process's `stat`, counted from 1 */
#define SYSCALL_LENGTH 2 /* of the instruction, in bytes */
#define TICK_NS (SECOND_NS / 100)

/* Winnow chooses it. A process in the run's user namespace could not open one under /proc. */
const char *stand_in_path;

/* A file that a thread has just opened. */
struct opened {
    struct thread *thread;
    char link[64];       /* its descriptor, in /proc */
    char name[PATH_MAX]; /* where that leads */
    char stand_in[BORROWED_STACK_BYTES]; /* empty if the kernel's own file will do */
};

static int kernels_uptime = -1, shown_uptime = -1;

/* The one stand-in for the uptime is written anew whenever the clock has moved on. */
void refresh_uptime(void)
{
    static int64_t shown_ticks, cores;
    if (shown_uptime < 0)
        return;
    int64_t ticks = (real_ns(CLOCK_BOOTTIME) + *lead_ns) / TICK_NS;
    char text[96] = "";
    if (ticks == shown_ticks || pread(kernels_uptime, text, sizeof text - 1, 0) < 0)
        return;
    shown_ticks = ticks;
    cores = cores ?: sysconf(_SC_NPROCESSORS_ONLN);
    double idle_s = atof(strchr(text, ' ') ?: "") + cores * (*lead_ns / 1e9);
    int length = snprintf(text, sizeof text, "%.2f %.2f\n", ticks / 100.0, idle_s);
    (void)!pwrite(shown_uptime, text, length, 0);
}

static int create(const char *path)
{
    return open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0444);
}

static bool show_uptime(struct opened *file)
{
    if (kernels_uptime < 0 && (kernels_uptime = open("/proc/uptime", O_RDONLY)) >= 0)
        shown_uptime = create(stand_in_path);
    refresh_uptime();
    snprintf(file->stand_in, sizeof file->stand_in, "%s", stand_in_path);
    return shown_uptime >= 0;
}

static bool name_copy(char path[BORROWED_STACK_BYTES], const struct thread *reader)
{
    return snprintf(path, BORROWED_STACK_BYTES, "%s-%d", stand_in_path, reader->id) <
           BORROWED_STACK_BYTES;
}

/* Finds the space before the number in a line that has stayed behind, and may scale the ticks. */
typedef char *number_finder(char *line, long *ticks);

/* Makes a stand-in that is a copy of the file as it is now, with the ticks added to some numbers. */
static bool copy_with(struct opened *file, long ticks, number_finder *find)
{
    FILE *real = fopen(file->link, "re");
    FILE *copy = real && name_copy(file->stand_in, file->thread)
                     ? fdopen(create(file->stand_in), "w")
                     : NULL;
    char *line = NULL, *rest;
    for (size_t room = 0; copy && getline(&line, &room, real) > 0;) {
        long added = ticks;
        char *number = find(line, &added);
        if (number) {
            added += strtol(number, &rest, 10);
            fprintf(copy, "%.*s %ld", (int)(number - line), line, added);
        }
        fputs(number ? rest : line, copy);
    }
    free(line);
    if (real)
        fclose(real);
    return copy && !fclose(copy);
}

static char *find_start(char *line, long *ticks)
{
    (void)ticks;
    return stat_field(line, START_FIELD);
}

/* The descriptors that were opened since the latest skip, and are right only until the next. */
static struct reader {
    char link[64], name[BORROWED_STACK_BYTES];
    pid_t process;
} *readers;
static size_t reader_count;

static bool note_reader(const struct opened *file)
{
    readers = realloc(readers, (reader_count + 1) * sizeof *readers);
    struct reader *reader = &readers[reader_count++];
    *reader = (struct reader){.process = file->thread->process};
    strcpy(reader->link, file->link);
    memccpy(reader->name, *file->stand_in ? file->stand_in : file->name, 0, sizeof reader->name - 1);
    return true;
}

/* The start of a process or thread is too early only if it began after some time was skipped. */
static bool show_start(struct opened *file)
{
    *strrchr(file->name, '/') = 0;
    struct thread *named = find_thread(atoi(strrchr(file->name, '/') + 1));
    long ticks = named ? named->lead_at_start_ns / TICK_NS : 0;
    return !ticks || (copy_with(file, ticks, find_start) && note_reader(file));
}

static char *find_idle_time(char *line, long *ticks)
{
    int length = 0;
    if (strncmp(line, "cpu", 3))
        return NULL;
    sscanf(line, "%*s %*d %*d %*d%n", &length);
    if (line[3] == ' ') /* the sum over all cores */
        *ticks *= sysconf(_SC_NPROCESSORS_ONLN);
    return length ? line + length : NULL;
}

/* Each core was idle in the skipped time. */
static bool show_idle_time(struct opened *file)
{
    return (!*lead_ns || copy_with(file, *lead_ns / TICK_NS, find_idle_time)) && note_reader(file);
}

static const char stays_behind[] = "reads a time in /proc, /sys or /dev that cannot be skipped";

/* To be called before a skip. */
void require_closed_readers(void)
{
    for (; reader_count; reader_count--) {
        struct reader *reader = &readers[reader_count - 1];
        char name[PATH_MAX] = "";
        (void)!readlink(reader->link, name, sizeof name - 1);
        if (strstr(name, reader->name)) /* a copy's name ends in " (deleted)" */
            go_by_the_machine(reader->process, stays_behind);
    }
}

/* The first entry that fits counts. A file system may be mounted anywhere. */
static const struct timed_file {
    long file_system;
    const char *pattern;
    bool (*show)(struct opened *); /* false if it cannot make the stand-in */
} timed_files[] = {
    {PROC_SUPER_MAGIC, "*/uptime", show_uptime},
    {PROC_SUPER_MAGIC, "*[0-9]/stat", show_start},
    {PROC_SUPER_MAGIC, "*/stat", show_idle_time},
    {PROC_SUPER_MAGIC, "*/sched"},
    {PROC_SUPER_MAGIC, "*[!0-9]/schedstat"},
    {PROC_SUPER_MAGIC, "*/timer_list"},
    {PROC_SUPER_MAGIC, "*/driver/rtc"},
    {PROC_SUPER_MAGIC, "*/kmsg"},
    {PROC_SUPER_MAGIC, "*/net/tcp*"},
    {PROC_SUPER_MAGIC, "*/net/nf_conntrack"},
    {SYSFS_MAGIC, "*/rtc/rtc*"},
    {TMPFS_MAGIC, "*/dev/rtc*"},
    {TMPFS_MAGIC, "*/dev/ptp*"},
    {TMPFS_MAGIC, "*/dev/hpet"},
    {TMPFS_MAGIC, "*/dev/kmsg"},
};

/* The file system is asked about last, since a remote one could be slow to answer. */
static const struct timed_file *look_up(const struct opened *file)
{
    struct statfs system;
    for (size_t at = 0; at < COUNT_OF(timed_files); at++)
        if (!fnmatch(timed_files[at].pattern, file->name, 0) &&
            !statfs(file->link, &system) && system.f_type == timed_files[at].file_system)
            return &timed_files[at];
    return NULL;
}

/* False if the path would lead this thread elsewhere, as it may in another namespace. */
static bool is_same_file_for(struct thread *thread, const char *path)
{
    char its_path[32 + BORROWED_STACK_BYTES];
    struct stat ours, theirs;
    snprintf(its_path, sizeof its_path, "/proc/%d/root%s", thread->id, path);
    return !stat(path, &ours) && !stat(its_path, &theirs) && ours.st_ino == theirs.st_ino &&
           ours.st_dev == theirs.st_dev;
}

/* The stand-in's path borrows the top of the stack, which the thread cannot use during the swap. */
static long borrowed_place(const struct thread *thread)
{
    return thread->swap.after_open.rsp - BORROWED_STACK_BYTES;
}

static void make_it_call(struct thread *thread, long number, long first, long second, long third)
{
    registers call = thread->swap.after_open;
    call.rip -= SYSCALL_LENGTH;
    call.rax = thread->swap.call = number;
    call.rdi = first, call.rsi = second, call.rdx = third;
    ptrace(PTRACE_SETREGS, thread->id, 0, &call);
}

/* Signals are held back meanwhile, or a handler's calls would be taken for those of the swap. */
static bool begin_swap(struct thread *thread, registers *call, const char *stand_in)
{
    struct swap *swap = &thread->swap;
    char details[32];
    snprintf(details, sizeof details, "fdinfo/%d", (int)call->rax);
    swap->flags = proc_number(thread->id, details, "flags: %lo") & O_CLOEXEC;
    swap->after_open = *call;
    if (!is_same_file_for(thread, stand_in) ||
        !read_memory(thread, borrowed_place(thread), swap->stack, sizeof swap->stack) ||
        !write_memory(thread, borrowed_place(thread), stand_in, strlen(stand_in) + 1))
        return false;
    ptrace(PTRACE_GETSIGMASK, thread->id, sizeof swap->blocked, &swap->blocked);
    ptrace(PTRACE_SETSIGMASK, thread->id, sizeof swap->blocked, &(uint64_t){-1});
    make_it_call(thread, SYS_openat, AT_FDCWD, borrowed_place(thread), O_RDONLY | O_CLOEXEC);
    return true;
}

static void remove_copy(const struct thread *thread)
{
    char copy[BORROWED_STACK_BYTES];
    if (name_copy(copy, thread))
        unlink(copy);
}

/* The thread has stopped at the start or the end of a call that it was made to make. It opens the
 * stand-in, puts that in the place of the kernel's file, and closes the spare descriptor. */
void continue_swap(struct thread *thread)
{
    struct swap *swap = &thread->swap;
    registers now;
    if (ptrace(PTRACE_GETREGS, thread->id, 0, &now) || (long)now.rax == -ENOSYS)
        return; /* that is the result of every call at its start */
    if (swap->call != SYS_close && (long)now.rax < 0)
        go_by_the_machine(thread->process, stays_behind);
    if (swap->call == SYS_openat && (long)now.rax >= 0)
        return make_it_call(thread, SYS_dup3, now.rax, swap->after_open.rax, swap->flags);
    if (swap->call == SYS_dup3)
        return make_it_call(thread, SYS_close, now.rdi, 0, 0);
    write_memory(thread, borrowed_place(thread), swap->stack, sizeof swap->stack);
    ptrace(PTRACE_SETSIGMASK, thread->id, sizeof swap->blocked, &swap->blocked);
    ptrace(PTRACE_SETREGS, thread->id, 0, &swap->after_open);
    swap->call = 0;
    remove_copy(thread);
}

static bool is_an_open(const registers *call)
{
    long number = call->orig_rax;
    return number == SYS_open || number == SYS_openat || number == SYS_OPENAT2;
}

/* A tree of the absolute paths, with no link in them, that have led to a file which shows no time.
 * Replicas open the same files, and a JVM some thousands of times, so those get no second stop. */
static void *timeless_paths;

static bool is_known_as_timeless(struct thread *thread, registers *call)
{
    char path[256];
    return read_text(thread, *argument(call, call->orig_rax != SYS_open), path, sizeof path) &&
           tfind(path, &timeless_paths, compare_texts);
}

/* The thread has stopped at the start of a call. False if that opens no file. */
bool begin_open(struct thread *thread, registers *call)
{
    if (is_an_open(call) && may_skip && (*lead_ns || !*why_not_skipping))
        thread->has_result_to_see = !is_known_as_timeless(thread, call);
    return is_an_open(call);
}

/* The same at the end of a call that has succeeded. */
bool finish_open(struct thread *thread, registers *call)
{
    if (!is_an_open(call))
        return false;
    struct opened file = {thread};
    snprintf(file.link, sizeof file.link, "/proc/%d/fd/%d", thread->id, (int)call->rax);
    (void)!readlink(file.link, file.name, sizeof file.name - 1);
    const struct timed_file *known = look_up(&file);
    if (!known && !tfind(file.name, &timeless_paths, compare_texts))
        tsearch(strdup(file.name), &timeless_paths, compare_texts);
    if (known && !(known->show && known->show(&file) &&
                   (!*file.stand_in || begin_swap(thread, call, file.stand_in)))) {
        go_by_the_machine(thread->process, stays_behind);
        remove_copy(thread);
    }
    return true;
}
