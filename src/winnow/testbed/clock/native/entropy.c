/* Gives the random generators of a steered run the same seeds each time.
 *
 * ZooKeeper's client shuffles its servers with `new Random(System.currentTimeMillis() ^ ...)`, so
 * each run calls other servers. Here such a seed is replaced with the next number of a *stream*.
 * Each kind of thread, by its name without the digits, has a stream of its own in each life of each
 * of the target's processes. So one more generator in one thread changes nothing in another.
 *
 *     Python   `random` asks the kernel for the 2,496 bytes of its state, as hardly any other does
 *     Go       is stopped as it seeds math/rand (go_seeds.c)
 *     the JVM  asks through processes/native/jvm_seeds.c
 *
 * Keys and unique ids come from other readings of the kernel's entropy, and those are left alone.
 * Otherwise two replays side by side would give their files the same "unique" names.
 */
#include "seeds.h"
#include "timekeeper.h"

#include <ctype.h>
#include <search.h>
#include <stdlib.h>

#define GOLDEN_RATIO 0x9e3779b97f4a7c15
#define NEAR (1L << 33) /* a program may have mixed 32 other bits into a reading of its clock */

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

static bool is_near(int64_t seed, int64_t reading)
{
    return seed >> 32 > 0 && seed > reading - NEAR && seed < reading + NEAR;
}

static bool is_a_time(const struct thread *thread, int64_t seed)
{
    int64_t unix_ns = reading_of(thread->pace, CLOCK_REALTIME);
    return is_near(seed, unix_ns) || is_near(seed, unix_ns / 1000) ||
           is_near(seed, unix_ns / 1000000) ||
           is_near(seed, reading_of(thread->pace, CLOCK_MONOTONIC));
}

/* The seed to use in place of the one that a program has given. Replicas may pass a time to each
 * other so as to draw the same numbers, so the same seed always gets the same replacement. */
int64_t steered_seed(const struct thread *thread, int64_t given)
{
    static void *replacements;
    struct pair *known = find_pair(&replacements, given);
    if (!known && is_a_time(thread, given))
        known = add_pair(&replacements, given, draw(thread) >> 1);
    return known ? (int64_t)known->value : given;
}

/* The thread has stopped at the start of a call. False if that is left to the kernel. */
bool answer_entropy_call(struct thread *thread, registers *call, long *result)
{
    if (call->orig_rax != SYS_getrandom || !thread->seed)
        return false;
    long first = *argument(call, 0);
    if ((uint32_t)*argument(call, 2) == ASKS_FOR_A_SEED) {
        *result = first ? steered_seed(thread, first) : (long)(draw(thread) >> 1);
        return true;
    }
    uint64_t state[TWISTER_BYTES / sizeof(uint64_t)], start = draw(thread);
    for (size_t at = 0; at < COUNT_OF(state); at++)
        state[at] = mixed(start + at * GOLDEN_RATIO);
    *result = sizeof state;
    return *argument(call, 1) == sizeof state && write_memory(thread, first, state, sizeof state);
}
