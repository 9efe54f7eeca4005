/* How a program asks the timekeeper for a seed (see entropy.c):
 *
 *     getrandom(GIVEN, 0, ASKS_FOR_A_SEED)    returns the seed to use, or a new one if GIVEN is 0
 *
 * No kernel knows that flag, so the call fails unless the run is steered.
 */
#pragma once

#define ASKS_FOR_A_SEED 0x5eed0000
#define TWISTER_BYTES 2496 /* the state of a Mersenne Twister */
