/* The timekeeper lets unchanged programs skip the time in which all of them are asleep.
 *
 * One timekeeper serves one run. It traces every process of the run with ptrace, and keeps one
 * number, the lead: how far their clock is ahead of the machine's. Say that a replica calls
 * epoll_wait with a timeout of 500 ms, and nothing else is going on:
 *
 * 1. A seccomp filter stops the call (filter.c). The timekeeper notes the deadline, and lets the
 *    call go on with no timeout (waits.c).
 * 2. Winnow has nothing to do either, and says for how long it would wait (main.c).
 * 3. No thread is runnable (threads.c), and Winnow has nothing to read. So the lead grows, until
 *    Winnow's wait is over or the deadline has come.
 * 4. The timekeeper interrupts the call, and makes it return as if it had timed out.
 * 5. The replica reads the clock. Its vDSO was swapped for one that adds the lead (hand_over.c,
 *    vdso.c), so it finds that 500 ms have passed.
 *
 * While any thread works, or waits for a core or a disk, the clock goes at the real pace. Nothing
 * here chooses which thread runs. If a process waits in a way that is not understood, the lead
 * never grows again, and Winnow is told why.
 *
 * Winnow may also change the pace of one process's monotonic clock, or of everybody's time of day
 * (vdso.h, clock.c). Deadlines are always kept on the shared clock, so they are moved when their
 * pace changes.
 *
 * It is for Linux on x86-64. journal/skipping-idle-time.md has the designs that lost.
 */
#pragma once

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <sys/user.h>
#include <time.h>
#include <unistd.h>

#include "vdso.h"

#define SECOND_NS 1000000000L
#define NEVER INT64_MAX
#define CROWD_THREADS 256 /* so many that a walk of the kernel's over them all is dear */
#define BORROWED_STACK_BYTES 128
#define SYSCALL_INSTRUCTION 0x050f
#define ON_A_DETOUR 0x57a7d370 /* as a sixth argument. See detours.c */
#define QUOTED(word) #word
#define TEXT_OF(macro) QUOTED(macro)
#define COUNT_OF(array) (sizeof(array) / sizeof *(array))

/* Newer than the headers of some systems. */
#define SYS_OPENAT2 437
#define SYS_FUTEX_WAITV 449
#define SYS_FUTEX_WAIT 455

typedef struct user_regs_struct registers;

/* A system call that waits with a timeout. waits.c has the table of them. */
struct waiting_call {
    long number;
    int timeout_argument; /* counted from 0 */
    enum { MILLISECONDS, TIMESPEC, TIMEVAL } unit;
    long timed_out;      /* what it returns when its time is up */
    int futex_operation; /* only for SYS_futex, whose operations differ in their arguments */
};

/* A system call that reads or sets the times of a file. file_times.c has the table of them. */
struct file_call {
    long number;
    int times_argument; /* counted from 0 */
    enum { READS_STAT, READS_STATX, SETS_SECONDS, SETS_TIMEVALS, SETS_TIMESPECS } kind;
};

/* A system call that opens or executes a file. opened_files.c has the table of them. */
struct opening_call {
    long number;
    int path_argument; /* counted from 0. If it is 1, the folder's descriptor comes before it */
};

/* A system call that gives a file another name. opened_files.c has the table of them. */
struct naming_call {
    long number;
    int old_argument, new_argument; /* if the first is 1, a folder's descriptor comes before each */
};

struct socket_option {
    int level, name;
};

/* What the threads of one process share. */
struct group {
    pid_t id;
    struct group *next;
    int thread_count;
    bool has_forked, has_cpu_timer;
    timer_t cpu_timer;
    bool catches_faults;              /* it has a handler for SIGSEGV. See counter.c */
    int64_t cpu_ns, asleep_at_cpu_ns; /* at the latest look; at the latest that found all asleep */
    bool has_known_listeners;         /* it has not run since they were last found to be open */
    long shared_clock, detours;       /* their addresses in it, or 0 until it has made an exec */
    unsigned detour_count;
};

struct thread {
    pid_t id, process;
    struct group *group;
    bool is_suspect; /* it was at work when last seen */
    bool is_parked; /* see sleep.c, which also explains the bed */
    struct bed {
        char name[32];
        bool is_private, is_certain;
    } bed;
    struct reading { /* whether it blocks in a read of a socket. See readers.c */
        ino_t socket;
        bool may_be_so, is_certain;
    } reading;
    int stat_file, bed_file; /* its `stat` and `wchan` in /proc. To open costs more than to read */
    bool is_paused, waits_for_children;
    bool is_reaper; /* Winnow's own, which sleeps until its command ends or Winnow kills it */
    int64_t counter_readings;
    int pace; /* which of the paces its monotonic clock has. A child has that of its parent */
    bool flushes_lines; /* see line_buffering.c. A child inherits this too */
    bool is_targets;    /* of one of the target's processes, not of an input's or another command */
    uint64_t seed;      /* of its random streams, or 0 if it has none. See entropy.c */
    int64_t lead_at_start_ns; /* how much time had been skipped before it began */

    /* The latest timed wait, which the timekeeper ends in place of the kernel. */
    const struct waiting_call *call;
    registers at_call; /* as the program set them */
    int64_t deadline_ns;
    int deadline_pace; /* the thread's own, or 0 if it waits for a time of day */
    bool awaits_a_time_of_day;
    enum { NOT_WAITING, WAITING, TIMING_OUT, INTERRUPTED } wait;
    bool may_be_napping; /* in a sleep so short that it is left to the kernel. See waits.c */
    int naps_in_a_row;

    /* A call that blocks on a socket with a timeout of its own. See socket_timeouts.c. */
    long socket_call;
    int64_t socket_deadline_ns, times_run;
    bool is_socket_timing_out;
    bool resumes_socket_wait; /* after an ignored signal, so its deadline stays */

    bool has_result_to_see; /* it is in a call that is no wait, and whose result matters */

    /* While it swaps one of the kernel's files for the timekeeper's. See kernel_files.c. */
    struct swap {
        long call; /* the one that it has been made to make, or 0 */
        registers after_open;
        uint64_t blocked; /* its own mask of signals */
        int flags;
        char stack[BORROWED_STACK_BYTES];
    } swap;

    /* Just after an exec, while the new program is given its clock. See hand_over.c. */
    int hand_over_step;
    long first_instruction, vdso_address;
};

/* main.c: what the run is traced for, beside the paces of its clocks. */
extern bool may_skip, notes_files, is_steered;
extern bool has_helped; /* as by flushing lines, so the run would end otherwise if not traced */

/* clock.c: the time. Every deadline is a reading of now_ns(). */
extern char why_not_skipping[200]; /* empty for as long as time may be skipped */
extern int lead_memory;            /* the id of the shared memory that holds the lead */
extern char clock_path[PATH_MAX / 2]; /* if it is not empty, this file holds the lead instead */
extern volatile struct shared_clock *shared;
extern volatile int64_t *lead_ns;
extern bool has_changed_a_pace;
extern bool is_spoilt; /* the run proves nothing, and should be made again in real time */
/* The ways in which the run may have seen that time is skipped. Unlike the above, they mostly do no
 * harm, so only a failure is made again in real time. skipping.py has the same bits. */
enum { A_PROGRAM_WAS_LEFT_OUT = 1, OVERRUNS_WAITED = 2, DATAGRAMS_MAY_LEAVE = 4, A_STAMP_WAS_COARSE = 8 };
extern int64_t gaps;
bool make_clock(void);
int64_t real_ns(clockid_t clock);
int64_t now_ns(void);
int64_t cpu_time_ns(pid_t process);
bool keep_cpu_total(pid_t process, timer_t *timer);
bool is_skipping_clock(clockid_t clock);
int64_t shared_length_ns(int pace, int64_t own_ns);
int64_t reading_of(int pace, clockid_t clock);
int64_t deadline_at(int pace, clockid_t clock, int64_t reading_ns);
int64_t own_length_ns(int pace, int64_t shared_ns);
void set_speed(int pace, int percent);
struct timespec as_timespec(int64_t ns);
void stop_skipping(pid_t culprit, const char *why);
void spoil_run(pid_t culprit, const char *why);
void go_by_the_machine(pid_t culprit, const char *why);
bool answer_clock_call(struct thread *thread, registers *call, long *result);
void add_lead_to_timex(struct thread *thread, registers *call);
void add_lead_to_ticks(struct thread *thread, registers *call);

/* tracee.c: the registers, the memory and the files of a traced thread. */
unsigned long long *argument(registers *call, int index);
bool read_memory(struct thread *thread, long address, void *into, size_t size);
bool write_memory(struct thread *thread, long address, const void *from, size_t size);
bool write_code(struct thread *thread, long address, const void *from, size_t size);
bool read_text(struct thread *thread, long address, char *into, size_t room);
int64_t read_time(struct thread *thread, long address, int unit);
bool write_time(struct thread *thread, long address, int unit, int64_t ns);
int borrow_descriptor(pid_t process, int descriptor);
FILE *open_proc(pid_t id, const char *name);
long proc_number(pid_t id, const char *name, const char *format);
char *stat_field(const char *stat, int number);

/* counter.c */
bool trap_counter(void);
bool is_catching_faults(pid_t id);
bool answer_counter(struct thread *thread);

/* entropy.c */
#define TWISTER_BYTES 2496 /* the state of a Mersenne Twister */
bool answer_entropy_call(struct thread *thread, registers *call, long *result);

/* threads.c */
extern struct thread *threads;
extern int thread_count;
extern struct group *groups;
struct group *find_group(pid_t process);
struct thread *find_thread(pid_t id);
bool was_ever_ours(pid_t id);
bool adopt(pid_t process, int pace, bool flushes_lines, bool is_targets, uint64_t seed);
bool serve_one(pid_t wanted);
bool serve_all_stops(void);

/* sleep.c */
extern int64_t asleep_at_cpu_ns;
extern bool may_have_signalled; /* some process may have got a signal since all were last asleep */
extern bool may_wake_unseen;    /* some process can be woken in a way that is not followed */
bool is_said_to_sleep(const struct thread *thread);
void note_awake(struct thread *thread);
bool are_all_asleep(bool (*has_news)(void));

/* readers.c */
ino_t watch_socket_of(const struct thread *thread, long call, int descriptor);
bool stir_readers(void);

/* filter.c */
bool install_filter(void);
int print_filter(void);

/* hand_over.c */
bool find_kernels_clock(void);
void continue_hand_over(struct thread *thread);

/* waits.c */
extern const struct waiting_call waiting_calls[];
extern const size_t waiting_call_count;
extern int64_t waits_begun;
extern bool has_own_filter; /* some process of the run has installed a seccomp filter */
bool is_a_sleep(long number);
bool may_wait_on_a_shared_futex(registers *call);
bool begin_wait(struct thread *thread, registers *call);
void finish_wait(struct thread *thread);
void hide_ignored_signal(struct thread *thread, int signal);
int64_t end_due_waits(int64_t now);
void move_waits(int pace, double factor);
void shift_waits(int pace, int64_t sooner_ns);

/* timers.c */
bool answer_timer_call(struct thread *thread, registers *call, long *result);
int64_t ring_due_timers(int64_t now, int64_t just_skipped_ns);
void tell_of_overruns(struct thread *thread, int signal);
void move_timers(int pace, double factor);
void shift_timers(int pace, int64_t sooner_ns);
void forget_timers(pid_t process, bool keeps_alarm);

/* file_times.c */
extern const struct file_call file_calls[];
extern const size_t file_call_count;
bool make_marker(void);
bool mark_file_time(void);
void note_lead_of_files(void);
bool begin_file_call(struct thread *thread, registers *call);
bool finish_file_call(struct thread *thread, registers *call);

/* detours.c */
void add_detour(struct thread *thread, registers *call, int buffer_argument);

/* opened_files.c */
extern const struct opening_call opening_calls[];
extern const size_t opening_call_count;
int compare_texts(const void *one, const void *other);
void note_opened_file(struct thread *thread, registers *call);
extern const struct naming_call naming_calls[];
extern const size_t naming_call_count;
const struct naming_call *find_naming_call(registers *call);
void note_refused_naming(struct thread *thread, registers *call);

/* line_buffering.c */
extern const char *line_buffers_path;
void buffer_by_lines(struct thread *thread);

/* kernel_files.c */
extern const char *stand_in_path;
void refresh_uptime(void);
void require_closed_readers(void);
void continue_swap(struct thread *thread);
bool begin_open(struct thread *thread, registers *call);
bool finish_open(struct thread *thread, registers *call);

/* connections.c */
extern bool is_winnows_port[1 << 16];
extern bool has_private_networks;
extern int64_t closed_listeners, opened_listeners;
extern int refused_abstract_calls;
uint64_t abstract_name_in(struct thread *thread, registers *call);
void note_abstract_name(uint64_t name, bool is_refused);
void note_socket(pid_t process, int pace, int descriptor);
void note_timed_socket(pid_t process, int descriptor);
bool does_a_socket_need_real_time(void);

/* network_times.c. The request is SIOCGSTAMP or SIOCGSTAMPNS, old or new: their sizes differ. */
#define PACKET_TIME_MASK 0xfffe
#define PACKET_TIME_REQUEST 0x8906
extern const struct socket_option timed_options[];
extern const size_t timed_option_count;
bool begin_network_call(struct thread *thread, registers *call);
void note_refused_bind(struct thread *thread, registers *call);

/* socket_timeouts.c */
extern bool has_socket_timeouts;
int64_t find_socket_waits(void);
int64_t end_due_socket_waits(void);
void resume_socket_wait(struct thread *thread, long call);
void follow_resumed_wait(struct thread *thread);
void finish_socket_wait(struct thread *thread);

/* A length of time multiplied by the factor. One of several years is as good as endless. */
static inline int64_t scaled(int64_t length_ns, double factor)
{
    if (length_ns > NEVER / 64 || factor == 1)
        return length_ns;
    return length_ns * factor < NEVER / 4 ? length_ns * factor : NEVER / 4;
}

static inline int64_t deadline_in(int pace, int64_t own_ns)
{
    return now_ns() + shared_length_ns(pace, own_ns);
}

static inline int64_t earlier(int64_t one_ns, int64_t other_ns)
{
    return one_ns < other_ns ? one_ns : other_ns;
}
