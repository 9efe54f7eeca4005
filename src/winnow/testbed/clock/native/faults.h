/* The faults of a machine that the timekeeper carries out: `clock-jump` and `disk-full`. */
#pragma once

#include "timekeeper.h"

/* clock.c */
void shift_time_of_day(int pace, int64_t ahead_ns);

/* hand_over.c */
extern bool is_starting_a_build;    /* from the run's start or an upgrade, until all has come up */
extern bool has_left_out_a_program; /* of such a start. It goes by the machine's time of day */

/* disks.c */
void expect_refused_writes(int pace);
bool take_refused_write(int pace);
bool answer_refused_write(struct thread *thread);
void find_blocked_refusals(int pace);
