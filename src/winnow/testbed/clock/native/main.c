/* The timekeeper's loop, and what it and Winnow say to each other. Start at timekeeper.h.
 *
 *     timekeeper serve MODE EPOLL UPTIME_FILE private|shared LINE_BUFFERS CLOCK_FILE PORT...
 *                                         standard input is a socket to Winnow, whose these are
 *     timekeeper filter MODE              prints the seccomp filter for a traced command
 *     timekeeper watch REAPER             keeps no time, and only reports deaths (see watching.c)
 *
 * MODE is "skip", or "pace" for a run in which nothing will be skipped. With "+files" after it, the
 * files that the run opens are listed, and with "+seeds" its generators are steered (see entropy.c).
 * CLOCK_FILE is empty unless the run has images (see clock.c).
 *
 * Time is skipped only while Winnow waits for an answer, and never further than it has asked for.
 * So the clock cannot run away while Winnow is busy, frozen or gone.
 */
#include "deaths.h"
#include "faults.h"
#include "timekeeper.h"

#include <poll.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

/* A thread that has just stopped is at work, so a look whether all are asleep follows only after a
 * pause with no stop. That is short if the thread has begun to wait. It doubles with each look.
 * In a long spell of work, such as a start, it is never under a small share of that spell. */
#define FIRST_LOOK_NS 20000
#define LOOK_AFTER_WAKING_NS 160000
#define LONGEST_LOOK_NS 2000000
#define LOOKS_IN_A_SPELL 64
#define RAREST_LOOK_NS 8000000
/* One signal may stand for several stops, and names only the first. To ask for any others, a
 * *sweep*, makes the kernel walk over all threads. With a crowd of them it waits for a moment, and
 * for longer if a look has found them all asleep by then, as after most ticks of a timer. */
#define SWEEP_WITHIN_NS 200000
#define SWEEP_AFTER_SLEEP_NS 5000000
/* How much more time it may spend on those looks than it has skipped, before it gives up. */
#define MOST_LOST_NS (2 * SECOND_NS)

/* skipping.py has the same two layouts. */
struct request {
    enum {
        ADOPT, SET_SPEED, WAIT_FOR_SLEEP, SKIP, WAIT_IN_REAL_TIME,
        SHIFT_TIME_OF_DAY, EXPECT_REFUSED_WRITES, TAKE_REFUSED_WRITE, ADOPT_AND_FLUSH_LINES,
        HAS_LEFT_OUT_A_PROGRAM, BEGIN_A_BUILDS_START, END_A_BUILDS_START, LEAVE_REAL_TIME,
    } kind;
    int process, pace, percent; /* if no time is to pass. To ADOPT, the last is `is_targets` */
    int64_t longest_ns;         /* on the controller's clock; or the shift of the day, or a seed */
    int64_t longest_real_ns;
    int64_t has_signalled; /* Winnow has sent some process a signal since its last request */
};
struct answer {
    int64_t lead_ns;
    int64_t is_yes; /* the process was adopted; or, all are asleep and Winnow has nothing to read */
    int64_t opened_listeners, closed_listeners, gaps, is_spoilt;
    int32_t has_helped, has_refused_abstract_call;
    int64_t asleep_at_cpu_ns; /* the run's CPU time when all were last found asleep */
    char why_not_skipping[sizeof why_not_skipping];
};

bool may_skip, notes_files, is_steered, has_helped;

static int winnows;         /* Winnow's epoll, which is readable when it has something to read */
static int stops;           /* readable when some thread has stopped */
static int64_t rounds_of_stops;
static int64_t spell_ns; /* how long the looks have waited in vain since all were last asleep */
static bool needed_real_time; /* a socket did, when a skip was last due */
static int64_t sweep_at_ns = NEVER, swept_at_ns; /* in real time. The first is 0 if one is due at once */

/* Wakes whoever is due. Returns the earliest deadline that is still to come. */
static int64_t wake_the_due(int64_t now, int64_t just_skipped_ns)
{
    refresh_uptime();
    int64_t next_ns = earlier(end_due_waits(now), ring_due_timers(now, just_skipped_ns));
    return has_socket_timeouts ? earlier(next_ns, end_due_socket_waits()) : next_ns;
}

/* Waits until a thread stops, a deadline comes, or it is `until_ns`. It also ends, and returns
 * true, once the descriptor is readable. */
static bool serve_threads(int descriptor, int64_t now, int64_t until_ns)
{
    int64_t left_ns = earlier(until_ns, wake_the_due(now, 0)) - now;
    left_ns = earlier(left_ns, sweep_at_ns - (now - *lead_ns));
    struct timespec timeout = as_timespec(left_ns > 0 ? left_ns : 0);
    struct pollfd watched[] = {{stops, POLLIN}, {descriptor, POLLIN}};
    ppoll(watched, COUNT_OF(watched), &timeout, NULL);
    if (watched[0].revents) {
        struct signalfd_siginfo first = {0};
        (void)!read(stops, &first, sizeof first);
        if (first.ssi_pid)
            serve_one(first.ssi_pid); /* the latest sweep may have served it already */
        bool may_wait = thread_count > CROWD_THREADS;
        sweep_at_ns = may_wait ? earlier(sweep_at_ns, real_ns(CLOCK_MONOTONIC) + SWEEP_WITHIN_NS) : 0;
        rounds_of_stops++;
    }
    if (sweep_at_ns != NEVER && (!sweep_at_ns || sweep_at_ns <= real_ns(CLOCK_MONOTONIC))) {
        sweep_at_ns = serve_all_stops() ? 0 : NEVER;
        swept_at_ns = now - *lead_ns;
        rounds_of_stops++;
    }
    return watched[1].revents;
}

/* With thousands of threads that each tick, to look at them all takes longer than any skip. A run
 * in real time has to look now and then too, so a quarter of the real time is allowed for that. */
static void count_the_cost(int64_t look_ns)
{
    static int64_t looking_ns, began_ns;
    began_ns = began_ns ?: real_ns(CLOCK_MONOTONIC);
    looking_ns += look_ns;
    if (looking_ns > *lead_ns + MOST_LOST_NS + (real_ns(CLOCK_MONOTONIC) - began_ns) / 4)
        stop_skipping(0, "wakes so many threads so often that skipping loses time");
}

/* A thread that has just written to Winnow looks asleep. So does one that SIGCONT has woken. */
static bool has_news(void)
{
    struct pollfd watched[] = {{stops, POLLIN}, {winnows, POLLIN}};
    return poll(watched, COUNT_OF(watched), 0);
}

static bool is_still(bool is_to_skip)
{
    int64_t began_ns = real_ns(CLOCK_THREAD_CPUTIME_ID);
    /* A paused thread that SIGCONT has woken looks as it did before, so only a sweep finds it. */
    bool needs_a_sweep = sweep_at_ns != NEVER && (may_have_signalled || may_wake_unseen);
    if (!sweep_at_ns || needs_a_sweep || !are_all_asleep(has_news)) {
        sweep_at_ns = needs_a_sweep ? 0 : sweep_at_ns;
        return false; /* this is not counted, or a long start-up would seem to lose time */
    }
    if (sweep_at_ns < swept_at_ns + SWEEP_AFTER_SLEEP_NS)
        sweep_at_ns = swept_at_ns + SWEEP_AFTER_SLEEP_NS;
    spell_ns = 0;
    if (is_to_skip)
        count_the_cost(real_ns(CLOCK_THREAD_CPUTIME_ID) - began_ns);
    return true;
}

/* All is still. Moves the clock to the next deadline, or to `until_ns`. True if somebody woke. */
static bool skip(int64_t next_ns, int64_t until_ns)
{
    int64_t skipped_ns = earlier(next_ns, until_ns) - now_ns();
    skipped_ns = skipped_ns > 0 ? skipped_ns : 1;
    *lead_ns += skipped_ns;
    note_lead_of_files();
    wake_the_due(now_ns(), skipped_ns);
    return next_ns <= until_ns;
}

/* Clocks may be slowed only where time may be skipped. This skips a nanosecond, so that the run
 * counts as one with a false clock from now on. No file's time is mended for so little. */
static bool leave_real_time(void)
{
    if (needed_real_time || *why_not_skipping)
        return false;
    *lead_ns = *lead_ns ?: 1;
    return true;
}

/* Winnow's wait. It ends early if Winnow has something to read, or a port that it may want to call
 * has opened. Returns whether all is still. */
static bool pass_time(struct request request, int64_t known_listeners)
{
    int64_t until_ns = now_ns() + request.longest_ns;
    int64_t real_until_ns = real_ns(CLOCK_MONOTONIC) + request.longest_real_ns;
    /* A long spell of work, such as a start, outlasts many requests, and each look interrupts it. */
    static int64_t first_pause_ns = FIRST_LOOK_NS;
    int64_t look_at_ns = 0, pause_ns = first_pause_ns;
    first_pause_ns = FIRST_LOOK_NS;
    for (int64_t now = now_ns();; now = now_ns()) {
        int64_t end_ns = earlier(until_ns, real_until_ns + *lead_ns);
        int64_t rounds_before = rounds_of_stops, waits_before = waits_begun;
        if (serve_threads(winnows, now, earlier(look_at_ns, end_ns)) ||
            opened_listeners > known_listeners)
            return false;
        spell_ns -= now;
        spell_ns += now = now_ns();
        if (waits_begun > waits_before)
            pause_ns = FIRST_LOOK_NS;
        if (pause_ns < spell_ns / LOOKS_IN_A_SPELL)
            pause_ns = earlier(spell_ns / LOOKS_IN_A_SPELL, RAREST_LOOK_NS);
        if (rounds_of_stops > rounds_before && look_at_ns != end_ns)
            look_at_ns = now + pause_ns;
        bool is_over = now >= end_ns;
        if (now < look_at_ns && !is_over)
            continue;
        /* Nobody may be woken between the look and the skip, so the deadline is found first. */
        int64_t next_ns = wake_the_due(now, 0);
        if (!is_still(request.kind == SKIP)) {
            if (is_over) {
                first_pause_ns = pause_ns;
                return false;
            }
            look_at_ns = now_ns() + pause_ns;
            pause_ns = earlier(2 * pause_ns, LONGEST_LOOK_NS);
            continue;
        }
        if (has_socket_timeouts)
            next_ns = earlier(next_ns, find_socket_waits());
        if (is_over || request.kind == WAIT_FOR_SLEEP)
            return true;
        int64_t closed_before = closed_listeners;
        require_closed_readers();
        if (request.kind != SKIP || (needed_real_time = does_a_socket_need_real_time()) ||
            *why_not_skipping) {
            look_at_ns = end_ns;
            continue;
        }
        if (closed_listeners != closed_before)
            return true;
        if (!mark_file_time()) {
            look_at_ns = now_ns() + LONGEST_LOOK_NS / 2;
            continue;
        }
        if (!skip(next_ns, until_ns))
            return true;
        pause_ns = LOOK_AFTER_WAKING_NS;
        look_at_ns = now_ns() + pause_ns;
    }
}

/* Tried in a child, since a filter cannot be taken off again. */
static bool is_filter_allowed(void)
{
    int status = -1;
    pid_t child = fork();
    if (child == 0)
        _exit(!install_filter());
    waitpid(child, &status, 0);
    return status == 0;
}

/* Winnow must know that before the first command starts, to choose how the run gets its build. */
static bool is_tracing_allowed(void)
{
    pid_t child = fork();
    if (child == 0)
        _exit(prctl(PR_SET_PDEATHSIG, SIGKILL) || sleep(60));
    bool is_allowed = child > 0 && !ptrace(PTRACE_SEIZE, child, 0, 0);
    if (child > 0 && !kill(child, SIGKILL))
        waitpid(child, NULL, __WALL);
    return is_allowed;
}

/* Why this machine cannot skip time, or NULL. */
static const char *prepare(void)
{
    signal(SIGCHLD, SIG_DFL); /* if it were ignored, no stop would be announced */
    sigset_t child_signal;
    sigemptyset(&child_signal);
    sigaddset(&child_signal, SIGCHLD);
    sigprocmask(SIG_BLOCK, &child_signal, NULL);
    stops = signalfd(-1, &child_signal, SFD_NONBLOCK);
    prctl(PR_SET_TIMERSLACK, FIRST_LOOK_NS);
    int copy = borrow_descriptor(getpid(), stops);
    if (copy < 0)
        return "signalfd or pidfd_getfd is not allowed here (they take Linux 5.6)";
    close(copy);
    if (!make_clock())
        return *clock_path ? "the clock's file cannot be made in the run's folder"
                           : "this machine gives no System V shared memory";
    if (!make_marker())
        return "memfd_create is not allowed here";
    if (!find_kernels_clock())
        return "this kernel has no vDSO";
    if (may_skip && !trap_counter())
        return "the processor's counter cannot be trapped here";
    if (!is_tracing_allowed())
        return "no process can be traced, as ptrace is not allowed here";
    return is_filter_allowed() ? NULL : "seccomp filters are not allowed here";
}

/* Returns when Winnow has closed its socket, or has died. */
static int serve(void)
{
    struct request request;
    struct answer answer = {0};
    const char *obstacle = prepare();
    snprintf(answer.why_not_skipping, sizeof answer.why_not_skipping, "%s", obstacle ?: "");
    while (send(STDIN_FILENO, &answer, sizeof answer, MSG_NOSIGNAL) > 0 && !obstacle) {
        while (!serve_threads(STDIN_FILENO, now_ns(), NEVER))
            continue;
        if (read(STDIN_FILENO, &request, sizeof request) != sizeof request)
            break;
        may_have_signalled |= request.has_signalled;
        if (request.kind == SET_SPEED)
            set_speed(request.pace % PACE_COUNT, request.percent);
        else if (request.kind == SHIFT_TIME_OF_DAY)
            shift_time_of_day(request.pace % PACE_COUNT, request.longest_ns);
        else if (request.kind == HAS_LEFT_OUT_A_PROGRAM)
            answer.is_yes = has_left_out_a_program;
        else if (request.kind == BEGIN_A_BUILDS_START || request.kind == END_A_BUILDS_START)
            is_starting_a_build = request.kind == BEGIN_A_BUILDS_START;
        else if (request.kind == LEAVE_REAL_TIME)
            answer.is_yes = leave_real_time();
        else if (request.kind == EXPECT_REFUSED_WRITES)
            expect_refused_writes(request.pace % PACE_COUNT);
        else if (request.kind == TAKE_REFUSED_WRITE)
            answer.is_yes = take_refused_write(request.pace % PACE_COUNT);
        else if (request.kind == ADOPT || request.kind == ADOPT_AND_FLUSH_LINES)
            answer.is_yes = adopt(request.process, request.pace % PACE_COUNT,
                                  request.kind == ADOPT_AND_FLUSH_LINES, request.percent,
                                  request.longest_ns);
        else
            answer.is_yes = pass_time(request, answer.opened_listeners);
        answer.lead_ns = *lead_ns;
        answer.opened_listeners = opened_listeners;
        answer.closed_listeners = closed_listeners;
        answer.gaps = gaps;
        answer.is_spoilt = is_spoilt;
        answer.has_helped = has_helped;
        answer.has_refused_abstract_call = refused_abstract_calls > 0;
        answer.asleep_at_cpu_ns = asleep_at_cpu_ns;
        memcpy(answer.why_not_skipping, why_not_skipping, sizeof why_not_skipping);
    }
    return 0;
}

int main(int count, char **words)
{
    may_skip = count >= 3 && strstr(words[2], "skip");
    notes_files = count >= 3 && strstr(words[2], "+files");
    is_steered = count >= 3 && strstr(words[2], "+seeds");
    if (count >= 8 && !strcmp(words[1], "serve")) {
        winnows = atoi(words[3]);
        stand_in_path = words[4];
        has_private_networks = !strcmp(words[5], "private");
        line_buffers_path = words[6];
        snprintf(clock_path, sizeof clock_path, "%s", words[7]);
        for (int at = 8; at < count; at++)
            is_winnows_port[(uint16_t)atoi(words[at])] = true;
        return serve();
    }
    if (count == 3 && !strcmp(words[1], "filter"))
        return print_filter();
    if (count == 3 && !strcmp(words[1], "watch"))
        return watch_for_deaths(atoi(words[2]));
    fputs("This program is a part of Winnow, which starts it by itself.\n", stderr);
    return 2;
}
