/* Shows the times of files on the controller's clock. The kernel stamps them by the machine's.
 *
 * Say that a replica writes a file while the lead is 3 s, and looks at it once the lead is 60 s.
 * The file must then seem 57 s older, so its stamp is shown 3 s later than it is, now and for ever.
 * To know which lead goes with a stamp, the timekeeper stamps a file of its own before each skip.
 *
 * Since Linux 6.13 that puts every stamp on the right side of every skip. Before, all stamps within
 * one tick of the kernel are equal, and a file gets the lead of the end of its tick. It may then
 * seem younger than it is, by what was skipped in those few milliseconds, but never older.
 */
#include "timekeeper.h"

#include <fcntl.h>
#include <search.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>

const struct file_call file_calls[] = {
    {SYS_stat, 1, READS_STAT},          {SYS_lstat, 1, READS_STAT},
    {SYS_fstat, 1, READS_STAT},         {SYS_newfstatat, 2, READS_STAT},
    {SYS_statx, 4, READS_STATX},        {SYS_utime, 1, SETS_SECONDS},
    {SYS_utimes, 1, SETS_TIMEVALS},     {SYS_futimesat, 2, SETS_TIMEVALS},
    {SYS_utimensat, 2, SETS_TIMESPECS},
};
const size_t file_call_count = COUNT_OF(file_calls);

/* From this stamp on, and until the next one in the list, the clock had this lead. */
static struct period {
    int64_t first_stamp_ns, lead_ns;
} *periods;
static size_t period_count, period_room;

static int marker;              /* the timekeeper's own file */
static int64_t marked_ns;       /* its stamp */
static bool are_stamps_coarse;  /* as before Linux 6.13 */
static int64_t latest_shown_ns; /* the latest stamp that any process has looked at */
/* A tree of the times that the run has given to files itself. They are on its clock already. */
static void *chosen_times;

bool make_marker(void)
{
    marker = memfd_create("marker", MFD_CLOEXEC);
    return marker >= 0;
}

/* To be called before a skip. False if the skip must wait for the kernel's next tick, since it
 * would change a time that some process has already seen. */
bool mark_file_time(void)
{
    if (shared->first_skip_ns == NEVER) { /* until now, a detour may have shown any stamp */
        latest_shown_ns = real_ns(CLOCK_REALTIME);
        shared->first_skip_ns = latest_shown_ns - SECOND_NS; /* a stamp can be a tick behind */
    }
    struct stat status = {0}, before;
    /* The kernel gives a stamp that is finer than its tick only if the last one has been read. */
    for (int round = 0; round < 2; round++) {
        before = status;
        futimens(marker, NULL);
        fstat(marker, &status);
    }
    are_stamps_coarse |= before.st_mtim.tv_nsec == status.st_mtim.tv_nsec;
    marked_ns = status.st_mtim.tv_sec * SECOND_NS + status.st_mtim.tv_nsec;
    return marked_ns > latest_shown_ns;
}

/* To be called after that skip. */
void note_lead_of_files(void)
{
    while (period_count && periods[period_count - 1].first_stamp_ns >= marked_ns)
        period_count--;
    if (period_count == period_room) {
        period_room = 2 * period_room + 1024;
        periods = realloc(periods, period_room * sizeof *periods);
    }
    periods[period_count++] = (struct period){marked_ns, *lead_ns};
    shared->first_skip_ns = periods[0].first_stamp_ns; /* the run's own files are often just older */
}

static int64_t lead_at(int64_t stamp_ns)
{
    size_t begun = 0, limit = period_count; /* how many periods have begun by then; at most */
    while (begun < limit) {
        size_t middle = (begun + limit) / 2;
        if (periods[middle].first_stamp_ns <= stamp_ns)
            begun = middle + 1;
        else
            limit = middle;
    }
    if (are_stamps_coarse && begun && periods[begun - 1].first_stamp_ns == stamp_ns)
        gaps |= A_STAMP_WAS_COARSE;
    return begun ? periods[begun - 1].lead_ns : 0;
}

/* The tree holds each time in place of a pointer. */
static int compare_times(const void *one, const void *other)
{
    return ((int64_t)one > (int64_t)other) - ((int64_t)one < (int64_t)other);
}

static struct timespec on_the_runs_clock(struct timespec stamp)
{
    int64_t machines_ns = real_ns(CLOCK_REALTIME);
    if (stamp.tv_sec <= 0 || stamp.tv_sec > machines_ns / SECOND_NS)
        return stamp;
    int64_t stamp_ns = stamp.tv_sec * SECOND_NS + stamp.tv_nsec;
    if (stamp_ns > machines_ns || tfind((void *)stamp_ns, &chosen_times, compare_times))
        return stamp;
    latest_shown_ns = stamp_ns > latest_shown_ns ? stamp_ns : latest_shown_ns;
    return as_timespec(stamp_ns + lead_at(stamp_ns));
}

static void note_chosen_times(struct thread *thread, long address, int kind)
{
    for (int at = 0; at < 2; at++) { /* of the last access, and of the last change */
        int64_t chosen_ns = -1;
        uint32_t seconds;
        if (kind != SETS_SECONDS)
            chosen_ns = read_time(thread, address + at * sizeof(struct timespec),
                                  kind == SETS_TIMEVALS ? TIMEVAL : TIMESPEC);
        else if (read_memory(thread, address + at * sizeof(time_t), &seconds, sizeof seconds))
            chosen_ns = seconds * SECOND_NS;
        if (chosen_ns > 0)
            tsearch((void *)chosen_ns, &chosen_times, compare_times);
    }
}

static const struct file_call *find_file_call(registers *call)
{
    for (size_t at = 0; at < file_call_count; at++)
        if (file_calls[at].number == (long)call->orig_rax)
            return &file_calls[at];
    return NULL;
}

/* The thread has stopped at the start of a call. False if that is not about the times of a file. */
bool begin_file_call(struct thread *thread, registers *call)
{
    const struct file_call *known = find_file_call(call);
    if (!known)
        return false;
    if (known->kind != READS_STAT && known->kind != READS_STATX)
        note_chosen_times(thread, *argument(call, known->times_argument), known->kind);
    else if (period_count)
        thread->has_result_to_see = true;
    else /* it needs no second stop, since no time can be wrong before the first skip */
        latest_shown_ns = real_ns(CLOCK_REALTIME);
    if (known->kind == READS_STAT)
        add_detour(thread, call, known->times_argument);
    return true;
}

/* The same at the end of a call that has succeeded. */
bool finish_file_call(struct thread *thread, registers *call)
{
    const struct file_call *known = find_file_call(call);
    if (!known)
        return false;
    /* Both layouts have their times in a row. The nanoseconds of statx are padded with zeros. */
    struct timespec stamps[4];
    size_t count = known->kind == READS_STATX ? 4 : 3;
    long address = *argument(call, known->times_argument) +
                   (count == 4 ? offsetof(struct statx, stx_atime) : offsetof(struct stat, st_atim));
    if (read_memory(thread, address, stamps, count * sizeof *stamps)) {
        for (size_t at = 0; at < count; at++)
            stamps[at] = on_the_runs_clock(stamps[at]);
        write_memory(thread, address, stamps, count * sizeof *stamps);
    }
    return true;
}
