/* Gives Python's random generators the same seeds in each run with one steering seed.
 *
 * `random` asks the kernel for the 2,496 bytes of its state, as hardly any other program does. Here
 * that call is answered from a *stream*. Each kind of thread, by its name without the digits, has a
 * stream of its own in each life of each of the target's processes. So one more generator in one
 * thread changes nothing in another.
 *
 * The kernel might have given those very bytes, so no program can tell. A seed that a program
 * chooses itself, even a time, is never replaced: it may count on getting the same numbers from that
 * seed elsewhere. Keys and unique ids come from other readings of the kernel's entropy, and are left
 * alone too. Otherwise two replays side by side would give their files the same "unique" names.
 */
#include "timekeeper.h"

#include <ctype.h>
#include <search.h>
#include <stdlib.h>

#define GOLDEN_RATIO 0x9e3779b97f4a7c15

struct pair {
    uint64_t key, value;
};

static int compare_keys(const void *one, const void *other)
{
    uint64_t ours = *(const uint64_t *)one, theirs = *(const uint64_t *)other;
    return (ours > theirs) - (ours < theirs);
}

static struct pair *find_pair(void **tree, uint64_t key)
{
    struct pair **found = tfind(&key, tree, compare_keys);
    return found ? *found : NULL;
}

static struct pair *add_pair(void **tree, uint64_t key, uint64_t value)
{
    struct pair *pair = malloc(sizeof *pair);
    *pair = (struct pair){key, value};
    tsearch(pair, tree, compare_keys);
    return pair;
}

/* The last step of SplitMix64. */
static uint64_t mixed(uint64_t bits)
{
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
}

/* A process shares its streams with its children, so no two of them ever draw the same number. */
static uint64_t draw(const struct thread *thread)
{
    static void *counts;
    uint64_t key = thread->seed;
    FILE *name = open_proc(thread->id, "comm");
    for (int letter; name && (letter = getc(name)) != EOF;)
        key = isalpha(letter) ? mixed(key + letter) : key;
    if (name)
        fclose(name);
    struct pair *count = find_pair(&counts, key) ?: add_pair(&counts, key, 0);
    return mixed(key + ++count->value * GOLDEN_RATIO);
}

/* The thread has stopped at the start of a call. False if that is left to the kernel. */
bool answer_entropy_call(struct thread *thread, registers *call, long *result)
{
    if (call->orig_rax != SYS_getrandom || !thread->seed)
        return false;
    uint64_t state[TWISTER_BYTES / sizeof(uint64_t)], start = draw(thread);
    for (size_t at = 0; at < COUNT_OF(state); at++)
        state[at] = mixed(start + at * GOLDEN_RATIO);
    *result = sizeof state;
    return *argument(call, 1) == sizeof state &&
           write_memory(thread, *argument(call, 0), state, sizeof state);
}
