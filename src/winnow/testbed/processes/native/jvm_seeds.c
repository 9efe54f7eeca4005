/* Has a JVM's random generators ask the timekeeper for their seeds (see clock/native/entropy.c).
 *
 * In a steered run, the `java` command gets this library as an agent. As the JVM loads Random and
 * ThreadLocalRandom, the agent marks the three methods that handle their seeds as `native`, and the
 * JVM then finds them here. That takes no compiler, prints nothing and sets no variable. In any
 * other run the JVM is left as it is.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

#include "../../clock/native/seeds.h"

/* Only a JVM calls any of these, and another program may lack them. */
#pragma weak dlsym
#pragma weak dlopen
#pragma weak calloc
#pragma weak memcpy
#pragma weak memcmp
#pragma weak strcmp
#pragma weak strlen

/* The places of functions in the tables of JNI and JVMTI, which never change. */
enum { GET_ENV = 6, FIND_CLASS = 6, EXCEPTION_CLEAR = 17 };
enum { SET_EVENT_MODE = 1, ALLOCATE = 45, SET_EVENT_CALLBACKS = 121 };
enum { VM_INIT = 50, CLASS_FILE_LOAD = 54 };
#define JVMTI_VERSION_1 0x30010000
#define ACC_NATIVE_HIGH_BYTE 0x01

typedef long (*const *interface)(void *, ...);
#define CALL(object, place, ...) (*(interface *)(object))[place](object, ##__VA_ARGS__)

/* Negative if the run is not steered. */
static long ask_for_a_seed(long given)
{
    long result = SYS_getrandom;
    __asm__ volatile("syscall"
                     : "+a"(result)
                     : "D"(given), "S"(0L), "d"((long)ASKS_FOR_A_SEED)
                     : "rcx", "r11", "memory");
    return result;
}

/* As Random's own, but it leaves the upper half of the time that it is mixed with as it is. */
int64_t Java_java_util_Random_seedUniquifier(void)
{
    static uint32_t count;
    return (uint32_t)(__atomic_add_fetch(&count, 1, __ATOMIC_RELAXED) * 0x9e3779b9u);
}

int64_t Java_java_util_Random_initialScramble(void *jni, void *class, int64_t seed)
{
    (void)jni, (void)class;
    bool may_be_a_time = seed >> 32 > 0 && seed >> 61 == 0;
    long steered = may_be_a_time ? ask_for_a_seed(seed) : -1;
    return ((steered < 0 ? seed : steered) ^ 0x5deece66d) & ((1L << 48) - 1);
}

int64_t Java_java_util_concurrent_ThreadLocalRandom_nextSeed(void)
{
    static __thread __attribute__((tls_model("initial-exec"))) uint64_t state;
    state = state ?: (uint64_t)ask_for_a_seed(0);
    return state += 0x9e3779b97f4a7c15;
}

/* A class file is a pool of constants, and then lists of interfaces, fields and methods. */
static unsigned number_at(const uint8_t *place)
{
    return place[0] << 8 | place[1];
}

static const uint8_t *after_constant(const uint8_t *constant)
{
    static const uint8_t sizes[] = {0, 3, 0, 5, 5, 9, 9, 3, 3, 5, 5, 5, 5, 0, 0, 4, 3, 5, 5, 3, 3};
    enum { TEXT = 1 };
    return constant + sizes[*constant] + (*constant == TEXT ? number_at(constant + 1) : 0);
}

/* With the index that the file gives for the pool's end, this is what follows the pool. */
static const uint8_t *constant_at(const uint8_t *file, unsigned index)
{
    enum { LONG = 5, DOUBLE = 6 };
    const uint8_t *constant = file + 10;
    for (unsigned at = 1; at < index; constant = after_constant(constant))
        at += *constant == LONG || *constant == DOUBLE ? 2 : 1;
    return constant;
}

static const uint8_t *after_member(const uint8_t *member)
{
    const uint8_t *place = member + 8;
    for (unsigned attributes = number_at(member + 6); attributes; attributes--)
        place += 6 + (number_at(place + 2) << 16 | number_at(place + 4));
    return place;
}

static bool is_text(const uint8_t *constant, const char *text)
{
    return number_at(constant + 1) == strlen(text) && !memcmp(constant + 3, text, strlen(text));
}

static bool is_ours(const uint8_t *file, const uint8_t *method)
{
    const uint8_t *name = constant_at(file, number_at(method + 2));
    const uint8_t *type = constant_at(file, number_at(method + 4));
    if (is_text(name, "seedUniquifier") || is_text(name, "nextSeed"))
        return is_text(type, "()J");
    return is_text(name, "initialScramble") && is_text(type, "(J)J");
}

/* Returns the size of the copy, in which those methods are native and have no code. */
static int copy_class(const uint8_t *file, int size, uint8_t *copy)
{
    const uint8_t *place = constant_at(file, number_at(file + 8)) + 6;
    place += 2 + 2 * number_at(place);
    unsigned fields = number_at(place);
    for (place += 2; fields; fields--)
        place = after_member(place);
    unsigned methods = number_at(place);
    place += 2;
    uint8_t *end = (uint8_t *)memcpy(copy, file, place - file) + (place - file);
    for (; methods; methods--, place = after_member(place)) {
        bool is_replaced = is_ours(file, place);
        long length = is_replaced ? 8 : after_member(place) - place;
        memcpy(end, place, length);
        if (is_replaced) {
            end[0] |= ACC_NATIVE_HIGH_BYTE;
            end[6] = end[7] = 0;
        }
        end += length;
    }
    memcpy(end, place, file + size - place);
    return end - copy + (file + size - place);
}

static const char *const generators[] = {"java/util/Random",
                                         "java/util/concurrent/ThreadLocalRandom"};

static void on_class_file(void *jvmti, void *jni, void *redefined, void *loader, const char *name,
                          void *domain, int size, const uint8_t *file, int *new_size, uint8_t **copy)
{
    (void)jni, (void)redefined, (void)loader, (void)domain;
    bool is_a_generator = name && !(strcmp(name, generators[0]) && strcmp(name, generators[1]));
    if (is_a_generator && !(int)CALL(jvmti, ALLOCATE, (int64_t)size, copy))
        *new_size = copy_class(file, size, *copy);
}

/* While an agent looks at class files, the JVM cannot take classes straight from its archive. So
 * this loads the two at once, and looks at no others. */
static void on_start(void *jvmti, void *jni)
{
    CALL(jvmti, SET_EVENT_MODE, 1, CLASS_FILE_LOAD, NULL);
    for (int at = 0; at < 2; at++) {
        CALL(jni, FIND_CLASS, generators[at]);
        CALL(jni, EXCEPTION_CLEAR);
    }
    CALL(jvmti, SET_EVENT_MODE, 0, CLASS_FILE_LOAD, NULL);
}

/* The JVM finds an agent that is loaded already by the end of this name. */
int Agent_OnLoad_winnow_seeds(void *jvm)
{
    void *jvmti, *callbacks[] = {on_start, [CLASS_FILE_LOAD - VM_INIT] = on_class_file};
    if (!(int)CALL(jvm, GET_ENV, &jvmti, JVMTI_VERSION_1)) {
        CALL(jvmti, SET_EVENT_CALLBACKS, callbacks, (int)sizeof callbacks);
        CALL(jvmti, SET_EVENT_MODE, 1, VM_INIT, NULL);
    }
    return 0;
}

#define LAUNCH_PARAMETERS                                                                        \
    int count, char **words, long own_count, long own_words, long path_count, long paths,        \
        long version, long short_version, long program, long launcher, bool is_a_tool,           \
        long has_wildcards, long has_no_console, long ergonomics

/* This stands in for the function that all of the JDK's commands begin with. */
int JLI_Launch(LAUNCH_PARAMETERS)
{
    static char option[] = "-agentlib:winnow_seeds";
    int (*launch)(LAUNCH_PARAMETERS) =
        dlsym(RTLD_NEXT, "JLI_Launch") ?: dlsym(dlopen("libjli.so", RTLD_LAZY), "JLI_Launch");
    /* The launcher may execute itself again. A seed of 1 is no time, so to ask draws nothing. */
    bool is_wanted = !is_a_tool && count > 1 && strcmp(words[1], option) && ask_for_a_seed(1) == 1;
    char **more = is_wanted ? calloc(count + 2, sizeof *more) : NULL;
    if (more) {
        memcpy(more + 1, words, count++ * sizeof *more);
        more[0] = words[0];
        more[1] = option;
        words = more;
    }
    return launch(count, words, own_count, own_words, path_count, paths, version, short_version,
                  program, launcher, is_a_tool, has_wildcards, has_no_console, ergonomics);
}
