/* Timers that run while a program does something else: alarms, POSIX timers and timerfds.
 *
 * The first two cannot be reached from outside. So the kernel is never told to start them, and the
 * timekeeper sends their signals. A timerfd stays the kernel's, since the program reads from it.
 * The timekeeper borrows it after each skip, and sets it to what is left of its time.
 */
#include "timekeeper.h"

#include <dirent.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <sys/time.h>
#include <sys/timerfd.h>

/* How long the kernel may take to ring a timerfd that has been set to ring at once. */
#define RINGS_WITHIN_NS 200000
#define SET_UNREAD_RINGS _IOW('T', 0, uint64_t) /* TFD_IOC_SET_TICKS */

struct timer {
    pid_t process;
    enum kind { ALARM, POSIX, DESCRIPTOR } kind;
    int id; /* of a POSIX timer; or the descriptor */
    clockid_t clock;
    int64_t deadline_ns, interval_ns; /* NEVER while it is stopped; 0 if it rings only once */
    /* Its signal. It is for the whole process, unless a thread is named. */
    int signal;
    pid_t thread;
    void *value;
    int pace; /* that of its process, or 0 if it was set to a time of day */
    int day_pace; /* in that case, the pace whose jumps it follows; or 0 */
    bool may_be_pending; /* its signal was sent, and has not been seen to be taken */
    int64_t overruns;    /* the periods that have ended since then */
};

static struct timer *timers;
static int timer_count;
/* A running timerfd is no longer where it was set. It may live on, under another number or in a
 * child. */
static bool has_lost_a_descriptor;

static struct timer *find(pid_t process, enum kind kind, int id)
{
    for (struct timer *timer = timers; timer < timers + timer_count; timer++)
        if (timer->process == process && timer->kind == kind && timer->id == id)
            return timer;
    timers = realloc(timers, (timer_count + 1) * sizeof *timers);
    timers[timer_count] = (struct timer){process, kind, id, CLOCK_MONOTONIC, NEVER};
    return &timers[timer_count++];
}

/* An alarm outlasts an exec, and so may a descriptor. */
void forget_timers(pid_t process, bool keeps_alarm)
{
    for (struct timer *timer = timers + timer_count; timer-- != timers;) {
        if (timer->process == process && (timer->kind == POSIX || !keeps_alarm)) {
            has_lost_a_descriptor |= timer->kind == DESCRIPTOR && timer->deadline_ns != NEVER;
            *timer = timers[--timer_count];
        }
    }
}

/* The running timer that is this timerfd, by whatever number it is known; or NULL. */
static struct timer *find_same(int copy)
{
    for (struct timer *timer = timers; timer < timers + timer_count; timer++)
        if (timer->kind == DESCRIPTOR && timer->deadline_ns != NEVER &&
            !syscall(SYS_kcmp, getpid(), timer->process, KCMP_FILE, copy, timer->id))
            return timer;
    return NULL;
}

/* Reads what timer_create was told. False if there is no such timer, or it counts CPU time. */
static bool describe_posix_timer(struct thread *thread, struct timer *timer)
{
    FILE *file = open_proc(thread->process, "timers");
    if (!file) {
        stop_skipping(thread->process, "has a POSIX timer, and this kernel does not list those");
        return false;
    }
    int id = -1, receiver;
    char manner[8], receiver_kind[4];
    while (id != timer->id &&
           fscanf(file, " ID: %d signal: %d/%lx notify: %7[a-z]/%3[a-z].%d ClockID: %d", &id,
                  &timer->signal, (unsigned long *)&timer->value, manner, receiver_kind, &receiver,
                  &timer->clock) == 7) {
        timer->thread = strcmp(receiver_kind, "tid") ? 0 : receiver;
        timer->signal = strcmp(manner, "none") ? timer->signal : 0;
    }
    fclose(file);
    return id == timer->id && is_skipping_clock(timer->clock);
}

static int64_t time_left_ns(const struct timer *timer)
{
    int64_t left_ns = timer->deadline_ns - now_ns();
    return timer->deadline_ns == NEVER ? 0 : left_ns > 1000 ? left_ns : 1000; /* 0 means stopped */
}

/* Writes an itimerspec or an itimerval, if the program has asked for one. */
static bool report(struct thread *thread, const struct timer *timer, long address, int unit)
{
    int64_t interval_ns = own_length_ns(timer->pace, timer->interval_ns);
    int64_t left_ns = own_length_ns(timer->pace, time_left_ns(timer));
    return !address || (write_time(thread, address, unit, interval_ns) &&
                        write_time(thread, address + 16, unit, left_ns));
}

/* Sets the timer from an itimerspec or an itimerval, and reports what it was set to before. If
 * that cannot be done, the timer is left to the kernel. */
static bool set(struct thread *thread, struct timer *timer, bool is_absolute, long new, long old)
{
    int unit = timer->kind == ALARM ? TIMEVAL : TIMESPEC;
    int64_t interval_ns = read_time(thread, new, unit);
    int64_t first_ns = read_time(thread, new + 16, unit);
    bool is_understood = interval_ns >= 0 && first_ns >= 0 && report(thread, timer, old, unit);
    timer->deadline_ns = NEVER;
    timer->may_be_pending = false;
    timer->overruns = 0;
    timer->pace = is_absolute && !follows_pace(timer->clock) ? 0 : thread->pace;
    timer->day_pace = is_absolute && is_time_of_day(timer->clock) ? thread->pace : 0;
    timer->interval_ns = is_understood ? shared_length_ns(timer->pace, interval_ns) : 0;
    if (is_understood && first_ns && is_absolute)
        timer->deadline_ns = deadline_at(thread->pace, timer->clock, first_ns);
    else if (is_understood && first_ns)
        timer->deadline_ns = deadline_in(timer->pace, first_ns);
    return is_understood;
}

static void set_kernels_timer(const struct timer *timer, int copy)
{
    int64_t left_ns = time_left_ns(timer);
    struct itimerspec setting = {as_timespec(timer->interval_ns), as_timespec(left_ns)};
    timerfd_settime(copy, 0, &setting, NULL);
    /* Until it has rung, its reader looks asleep, and more time would be skipped. */
    if (left_ns && left_ns < RINGS_WITHIN_NS)
        ppoll(&(struct pollfd){copy, POLLIN}, 1, &(struct timespec){0, RINGS_WITHIN_NS}, NULL);
}

static bool set_descriptor(struct thread *thread, registers *call)
{
    int descriptor = *argument(call, 0);
    char details[32];
    snprintf(details, sizeof details, "fdinfo/%d", descriptor);
    clockid_t clock = proc_number(thread->id, details, "clockid: %ld");
    int copy = clock < 0 ? -1 : borrow_descriptor(thread->process, descriptor);
    if (copy < 0)
        return false;
    struct timer *timer = find_same(copy) ?: find(thread->process, DESCRIPTOR, descriptor);
    timer->clock = clock;
    bool is_absolute = *argument(call, 1) & TFD_TIMER_ABSTIME;
    bool is_set = set(thread, timer, is_absolute, *argument(call, 2), *argument(call, 3));
    if (is_set)
        set_kernels_timer(timer, copy);
    close(copy);
    return is_set;
}

/* Does what the call asks, in place of the kernel. False if the kernel should do it. */
bool answer_timer_call(struct thread *thread, registers *call, long *result)
{
    int first = *argument(call, 0);
    long second = *argument(call, 1), third = *argument(call, 2);
    struct timer *timer;
    *result = 0;
    switch (call->orig_rax) {
    case SYS_alarm:
        timer = find(thread->process, ALARM, 0);
        timer->pace = thread->pace;
        *result = (own_length_ns(timer->pace, time_left_ns(timer)) + SECOND_NS - 1) / SECOND_NS;
        timer->deadline_ns = first ? deadline_in(timer->pace, (unsigned)first * SECOND_NS) : NEVER;
        timer->interval_ns = 0;
        return true;
    case SYS_setitimer:
        timer = find(thread->process, ALARM, 0);
        return first == ITIMER_REAL && set(thread, timer, false, second, third);
    case SYS_getitimer:
        timer = find(thread->process, ALARM, 0);
        return first == ITIMER_REAL && report(thread, timer, second, TIMEVAL);
    case SYS_timer_settime:
        timer = find(thread->process, POSIX, first);
        return describe_posix_timer(thread, timer) &&
               set(thread, timer, second & TIMER_ABSTIME, third, *argument(call, 3));
    case SYS_timer_gettime:
        timer = find(thread->process, POSIX, first);
        return timer->deadline_ns != NEVER && report(thread, timer, second, TIMESPEC);
    case SYS_timer_getoverrun:
        timer = find(thread->process, POSIX, first);
        *result = earlier(timer->overruns, INT_MAX);
        return timer->deadline_ns != NEVER;
    case SYS_timer_delete:
        timer = find(thread->process, POSIX, first);
        *timer = timers[--timer_count];
        return false;
    case SYS_timerfd_settime:
        return set_descriptor(thread, call);
    }
    return false;
}

/* Whether the timer's last signal still waits to be taken. Several timers may share a signal. */
static bool is_pending(const struct timer *timer)
{
    long pending = timer->thread ? proc_number(timer->thread, "status", "SigPnd: %lx")
                                 : proc_number(timer->process, "status", "ShdPnd: %lx");
    if (pending >> (timer->signal - 1) & 1)
        return timer->may_be_pending;
    for (struct timer *other = timers; other < timers + timer_count; other++)
        if (other->process == timer->process && other->thread == timer->thread &&
            other->signal == timer->signal)
            other->may_be_pending = false;
    return false;
}

/* The kernel queues one signal at most for each timer, however many periods go by. */
static void send_signal(struct timer *timer, int64_t missed_periods)
{
    if (timer->kind == POSIX && !timer->signal)
        return;
    if (timer->kind == POSIX && is_pending(timer)) {
        timer->overruns += 1 + missed_periods;
        gaps |= OVERRUNS_WAITED; /* only a handler can be told of them, and not `sigwaitinfo` */
        return;
    }
    timer->overruns = missed_periods;
    timer->may_be_pending = may_have_signalled = true;
    /* The C library's thread for timers heeds only signals with this code. */
    siginfo_t details = {.si_signo = timer->signal, .si_code = SI_TIMER};
    details.si_timerid = timer->id;
    details.si_overrun = earlier(missed_periods, INT_MAX);
    details.si_ptr = timer->value;
    if (timer->kind == ALARM)
        kill(timer->process, SIGALRM);
    else if (timer->thread)
        syscall(SYS_rt_tgsigqueueinfo, timer->process, timer->thread, timer->signal, &details);
    else
        syscall(SYS_rt_sigqueueinfo, timer->process, timer->signal, &details);
}

/* The thread has stopped on its way to a signal's handler. */
void tell_of_overruns(struct thread *thread, int signal)
{
    siginfo_t details;
    for (struct timer *timer = timers; timer < timers + timer_count; timer++) {
        if (timer->process == thread->process && timer->signal == signal && timer->overruns &&
            !ptrace(PTRACE_GETSIGINFO, thread->id, 0, &details) && details.si_code == SI_TIMER &&
            details.si_timerid == timer->id) {
            details.si_overrun = earlier(timer->overruns, INT_MAX);
            ptrace(PTRACE_SETSIGINFO, thread->id, 0, &details);
        }
    }
}

/* False if the descriptor is no timerfd, or is not running. */
static bool read_kernels_timer(int copy, int64_t *left_ns, int64_t *interval_ns)
{
    struct itimerspec setting = {0};
    timerfd_gettime(copy, &setting);
    *left_ns = setting.it_value.tv_sec * SECOND_NS + setting.it_value.tv_nsec;
    *interval_ns = setting.it_interval.tv_sec * SECOND_NS + setting.it_interval.tv_nsec;
    return *left_ns;
}

/* Takes up the running timerfds of a process that are not known. Each may ring one skip late. */
static void look_for_descriptors(pid_t process, int pace)
{
    char path[32], what[32];
    snprintf(path, sizeof path, "/proc/%d/fd", process);
    DIR *folder = opendir(path);
    for (struct dirent *entry; folder && (entry = readdir(folder));) {
        ssize_t length = readlinkat(dirfd(folder), entry->d_name, what, sizeof what);
        if (length < 0 || !memmem(what, length, "[timerfd]", strlen("[timerfd]")))
            continue;
        int64_t left_ns, interval_ns;
        int descriptor = atoi(entry->d_name), copy = borrow_descriptor(process, descriptor);
        if (read_kernels_timer(copy, &left_ns, &interval_ns) && !find_same(copy)) {
            struct timer *timer = find(process, DESCRIPTOR, descriptor);
            timer->deadline_ns = now_ns() + left_ns;
            timer->interval_ns = interval_ns;
            timer->pace = pace;
        }
        close(copy);
    }
    if (folder)
        closedir(folder);
}

/* Setting a timerfd wipes out the rings that have not been read, so they are put back. */
static void catch_up(struct timer *timer, int64_t skipped_ns)
{
    int64_t left_ns, interval_ns;
    int copy = borrow_descriptor(timer->process, timer->id);
    bool is_running = read_kernels_timer(copy, &left_ns, &interval_ns);
    if (interval_ns && now_ns() - skipped_ns + left_ns - interval_ns / 2 > timer->deadline_ns)
        timer->deadline_ns += interval_ns; /* the kernel rang it by itself, just before the skip */
    if (!is_running) {
        has_lost_a_descriptor = true;
        timer->deadline_ns = NEVER;
    } else if (!poll(&(struct pollfd){copy, POLLIN}, 1, 0)) {
        set_kernels_timer(timer, copy);
    } else {
        char details[32];
        snprintf(details, sizeof details, "fdinfo/%d", copy);
        long unread = proc_number(getpid(), details, "ticks: %ld");
        if (unread > 0 && interval_ns && !ioctl(copy, SET_UNREAD_RINGS, &unread)) {
            /* One that is all but due is counted too, or it would ring and be overwritten. */
            int64_t soon_ns = now_ns() + 2 * RINGS_WITHIN_NS;
            for (; timer->deadline_ns <= soon_ns; unread++)
                timer->deadline_ns += interval_ns;
            set_kernels_timer(timer, copy);
            ioctl(copy, SET_UNREAD_RINGS, &unread);
        }
    }
    close(copy);
}

/* A pace has changed, so each timer that goes by it takes so many times as long. */
void move_timers(int pace, double factor)
{
    int64_t now = now_ns();
    for (struct timer *timer = timers; timer < timers + timer_count; timer++) {
        if (timer->pace != pace || timer->deadline_ns == NEVER)
            continue;
        timer->deadline_ns = now + scaled(timer->deadline_ns - now, factor);
        timer->interval_ns = scaled(timer->interval_ns, factor);
        if (timer->kind == DESCRIPTOR)
            catch_up(timer, NEVER / 2); /* what the kernel has left of it now says nothing */
    }
}

/* The time of day of this pace's process has jumped, so its timers for one ring so much sooner. */
void shift_timers(int pace, int64_t sooner_ns)
{
    for (struct timer *timer = timers; timer < timers + timer_count; timer++) {
        if (timer->day_pace != pace || timer->deadline_ns == NEVER)
            continue;
        timer->deadline_ns -= sooner_ns;
        if (timer->kind == DESCRIPTOR)
            catch_up(timer, NEVER / 2);
    }
}

/* Returns the earliest deadline that is still to come. */
int64_t ring_due_timers(int64_t now, int64_t just_skipped_ns)
{
    int64_t next_ns = NEVER;
    for (struct timer *timer = timers; just_skipped_ns && timer < timers + timer_count; timer++)
        if (timer->kind == DESCRIPTOR && timer->deadline_ns != NEVER)
            catch_up(timer, just_skipped_ns);
    for (int at = 0; has_lost_a_descriptor && at < thread_count; at++)
        if (threads[at].id == threads[at].process)
            look_for_descriptors(threads[at].process, threads[at].pace);
    has_lost_a_descriptor = false;
    for (struct timer *timer = timers; timer < timers + timer_count; timer++) {
        if (timer->deadline_ns <= now) {
            int64_t interval_ns = timer->interval_ns, late_ns = now - timer->deadline_ns;
            if (timer->kind != DESCRIPTOR)
                send_signal(timer, interval_ns ? late_ns / interval_ns : 0);
            timer->deadline_ns = interval_ns ? now + interval_ns - late_ns % interval_ns : NEVER;
        }
        next_ns = earlier(next_ns, timer->deadline_ns);
    }
    return next_ns;
}
