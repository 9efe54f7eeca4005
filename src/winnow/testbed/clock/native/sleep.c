/* Says whether every thread of the run is asleep.
 *
 * The stops do not tell this: a wait with no timeout makes none, and a thread that has been woken
 * makes its next only once it has had a core. So the scheduler is asked about the threads, in /proc.
 *
 * That takes 3 to 5 µs a thread, and most need not be asked about. Say that one of six JVMs has just
 * served a timer. Nearly all threads of the other five wait on a private futex. Such a thread is
 * *parked*: only its own process can wake it, or a signal, or the timekeeper. So it is passed over
 * for as long as that process's CPU clock stands still and no signal has been sent.
 */
#include "timekeeper.h"

#include <linux/futex.h>
#include <string.h>

#define FEW_THREADS 4 /* so many cost less to look at than their sockets do to watch */

int64_t asleep_at_cpu_ns;
bool may_have_signalled, may_wake_unseen;

/* The thread has been woken, or has run. */
void note_awake(struct thread *thread)
{
    thread->is_suspect = true;
    thread->reading.is_certain = false;
    thread->group->asleep_at_cpu_ns = -1;
}

/* A process's first thread may end before the others, and is a zombie for as long as they run. */
static bool is_outlived(const struct thread *thread)
{
    return thread->id == thread->process && thread->group->thread_count > 1;
}

/* One that waits for a core or a disk is at work too. So is one that has stopped or ended, and
 * waits for us: on a busy machine, the signal that tells us so can be milliseconds late. */
bool is_said_to_sleep(const struct thread *thread)
{
    char stat[64] = "";
    (void)!pread(thread->stat_file, stat, sizeof stat - 1, 0);
    char state = (stat_field(stat, 3) ?: " R")[1];
    bool is_paused = thread->is_paused && (state == 't' || state == 'T');
    return state == 'S' || is_paused || (state == 'Z' && is_outlived(thread));
}

/* Reads as in "202 0x7f12c000 0x80 ...": a call and its arguments. False if the thread is running. */
static bool read_call(const struct thread *thread, long *number, unsigned arguments[2])
{
    FILE *file = open_proc(thread->id, "syscall");
    bool is_in_a_call = file && fscanf(file, "%ld %x %x", number, arguments, arguments + 1) == 3;
    if (file)
        fclose(file);
    return is_in_a_call;
}

/* Finds out who can wake a thread that is asleep. */
static void study_call(struct thread *thread)
{
    long number = -1;
    unsigned arguments[2] = {0};
    if (!read_call(thread, &number, arguments))
        number = -1;
    unsigned operation = arguments[1] & ~FUTEX_CLOCK_REALTIME;
    thread->bed.is_private = number == SYS_futex && (operation == FUTEX_WAIT_PRIVATE ||
                                                     operation == FUTEX_WAIT_BITSET_PRIVATE);
    bool is_of_use =
        thread->group->thread_count > FEW_THREADS && !has_socket_timeouts && !may_wake_unseen;
    ino_t socket = is_of_use ? watch_socket_of(thread, number, arguments[0]) : 0;
    thread->reading = (struct reading){socket, .may_be_so = socket};
}

/* `stat` says that a thread sleeps for all the while that it is clearing a dead child away. */
static bool is_reaping(const struct thread *thread)
{
    return thread->waits_for_children && !read_call(thread, &(long){0}, (unsigned[2]){0});
}

/* `wchan` names the kernel's function in which a thread sleeps, its *bed*, for half the cost of
 * `stat`. It says "0" for one that is running or being woken, and on some kernels for all. A thread
 * that lies in the same bed as when all were last asleep needs no closer look. */
static bool look_at(struct thread *thread)
{
    struct bed bed = {0};
    thread->reading = (struct reading){.may_be_so = thread->reading.may_be_so};
    (void)!pread(thread->bed_file, bed.name, sizeof bed.name - 1, 0);
    bool is_in_its_bed = thread->bed.is_certain && !strcmp(bed.name, thread->bed.name);
    bool is_in_a_bed = *bed.name && *bed.name != '0';
    if (!is_in_its_bed && (!is_said_to_sleep(thread) || (!is_in_a_bed && is_reaping(thread)))) {
        note_awake(thread);
        return false;
    }
    if ((!is_in_its_bed || thread->reading.may_be_so) && is_in_a_bed && !thread->is_paused) {
        thread->bed = bed;
        study_call(thread);
    } else if (!thread->bed.is_certain) {
        thread->bed = (struct bed){0};
    }
    thread->is_parked =
        thread->is_paused || thread->is_reaper || (is_in_a_bed && thread->bed.is_private);
    return true;
}

static bool is_any_napping(void)
{
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        long number;
        if (!thread->may_be_napping || thread->is_paused)
            continue;
        if (!read_call(thread, &number, (unsigned[2]){0}) || is_a_sleep(number))
            return true;
        thread->may_be_napping = false;
    }
    return false;
}

/* Most looks end here. It goes through the suspects, or else the threads whose beds are not known:
 * a close look at one of those costs eight times as much, and is wasted if another is awake. */
static bool is_any_plainly_awake(bool of_the_suspects)
{
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        if (of_the_suspects ? !thread->is_suspect : thread->bed.is_certain)
            continue;
        char bed = '0';
        (void)!pread(thread->bed_file, &bed, 1, 0);
        thread->is_suspect = false;
        if (bed == '0' && !is_said_to_sleep(thread)) {
            note_awake(thread);
            return true;
        }
    }
    return false;
}

/* Reads every process's CPU clock, and returns the sum. */
static int64_t read_cpu_clocks(void)
{
    int64_t total_ns = 0;
    for (struct group *group = groups; group; group = group->next)
        total_ns += group->cpu_ns = cpu_time_ns(group->id);
    return total_ns;
}

static bool are_asleep(bool those_that_have_run)
{
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        bool has_run = thread->group->cpu_ns < 0 ||
                       thread->group->cpu_ns != thread->group->asleep_at_cpu_ns;
        bool is_parked = thread->is_parked && !(has_run || may_have_signalled || may_wake_unseen);
        is_parked |= thread->reading.is_certain && !(may_have_signalled || may_wake_unseen) &&
                     !has_socket_timeouts;
        if (has_run == those_that_have_run && !is_parked && !look_at(thread))
            return false;
    }
    return true;
}

/* One that was looked at early could be woken by one that is looked at late, and has gone to sleep
 * by then. That takes CPU time, so the processes' CPU clocks must have stood still meanwhile.
 * `has_news` is asked last whether a stop has been announced, or Winnow has something to read. */
bool are_all_asleep(bool (*has_news)(void))
{
    if (is_any_plainly_awake(true) || is_any_napping() || is_any_plainly_awake(false))
        return false;
    stir_readers();
    int64_t before_ns = read_cpu_clocks();
    if (!are_asleep(true) || !are_asleep(false) || read_cpu_clocks() != before_ns ||
        stir_readers() || has_news())
        return false;
    for (struct group *group = groups; group; group = group->next) {
        group->has_known_listeners &= group->asleep_at_cpu_ns == group->cpu_ns;
        group->asleep_at_cpu_ns = group->cpu_ns;
    }
    /* No thread has moved between the readings of its files. */
    for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
        thread->bed.is_certain = *thread->bed.name;
        thread->reading.is_certain = thread->reading.socket;
    }
    asleep_at_cpu_ns = before_ns;
    may_have_signalled = false;
    return true;
}
