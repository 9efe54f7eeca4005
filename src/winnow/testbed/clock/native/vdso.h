/* What the stand-in vDSO and the timekeeper agree on. */
#pragma once

#include <stdint.h>
#include <time.h>

/* One of the target's processes, with its children, may have a monotonic clock that is faster or
 * slower than the shared one. Its timers then fire sooner or later, and that decides an election.
 * All other clocks, such as the time of day, have the first pace in every process, since replicas
 * compare them with each other. */
struct pace {
    int64_t version;      /* odd while the timekeeper is changing the other fields */
    int64_t since_ns;     /* on the shared clock: when the speed last changed */
    int64_t ahead_ns;     /* of the shared clock, at that moment. It may be negative */
    int64_t gain_percent; /* 0 at the normal speed, -50 at half of it */
    int64_t day_shift_ns; /* how far a `clock-jump` has put its time of day ahead */
};

/* The memory that the timekeeper shares with every process. */
#define PACE_COUNT 1024
#define CLOCK_COUNT 16
struct shared_clock {
    int64_t lead_ns;
    int64_t first_skip_ns; /* a file with an earlier stamp needs no mending. See file_times.c */
    struct pace paces[PACE_COUNT];
    int64_t offsets_ns[CLOCK_COUNT]; /* from the monotonic clock, once the first pace has changed */
};

static inline int64_t own_time_ns(const volatile struct pace *pace, int64_t shared_ns)
{
    return shared_ns + pace->ahead_ns + (shared_ns - pace->since_ns) * pace->gain_percent / 100;
}

static inline int is_time_of_day(clockid_t clock)
{
    return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ||
           clock == CLOCK_REALTIME_ALARM || clock == CLOCK_TAI;
}

static inline int64_t day_shift_ns(const volatile struct pace *pace, clockid_t clock)
{
    return pace && is_time_of_day(clock) ? pace->day_shift_ns : 0;
}

static inline int follows_pace(clockid_t clock)
{
    return clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE;
}

/* Each process has its own copy, at the end of the page that holds the stand-in. vdso.lds has the
 * same offset. */
#define SETTINGS_OFFSET 0xfe0
struct settings {
    int (*kernels_clock_gettime)(clockid_t, struct timespec *); /* NULL if `rdtsc` is trapped */
    const volatile int64_t *lead_ns;
    const volatile struct pace *pace; /* NULL if the process cannot reach the shared memory */
    int64_t last_lead_ns; /* for a process that cannot reach the shared memory */
};

/* On a machine with no fast clock, the kernel's vDSO makes a system call. The stand-in puts this in
 * the buffer first, so that the timekeeper does not add the lead to that call as well. When it makes
 * the call itself, this is a third argument, by which the filter knows to let the call pass. */
#define ASKED_BY_THE_STAND_IN 0x57494e4e4f57

/* The clocks that count CPU time must not skip. Those of other processes have negative ids. */
static inline int counts_cpu_time(clockid_t clock)
{
    return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
}

/* The pace by which a process with its `own` reads a clock that skips. */
static inline const volatile struct pace *pace_of(const volatile struct shared_clock *shared,
                                                  const volatile struct pace *own, clockid_t clock)
{
    return follows_pace(clock) ? own : shared->paces;
}
