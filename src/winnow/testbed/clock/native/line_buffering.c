/* Makes a program send each line of its stdout at once, where processes/output.py cannot.
 *
 * That module preloads a library for it. But a start script may clear LD_PRELOAD, and a statically
 * linked program loads no library. So between an exec and the first instruction, the first kind
 * gets the variable back. In the second, the C library's `stdout` is found among the program's
 * data, and gets the one flag that `setvbuf` would have set. Neither sees a terminal.
 */
#include "timekeeper.h"

#include <elf.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>

#define STREAM_BYTES 152 /* as much of a FILE as is looked at */
#define MOST_STACK_WORDS 8192

const char *line_buffers_path;

/* How `stdout` begins in one C library: these 32-bit numbers at these offsets, its flags first. */
static const struct stream {
    struct field {
        int offset;
        uint32_t value;
    } fields[4];
    uint32_t by_lines;
} streams[] = {
    /* glibc: its magic flags, no buffer yet, descriptor 1, and no known position. */
    {{{0, 0xfbad2084}, {56, 0}, {112, STDOUT_FILENO}, {144, UINT32_MAX}}, 0x200},
    /* musl: for writing only, 1,024 bytes, descriptor 1, and by lines until it finds a pipe. */
    {{{0, 0x5}, {96, 1024}, {120, STDOUT_FILENO}, {144, '\n'}}, 0x40},
};

static bool is_at(const struct stream *stream, const char *data)
{
    for (size_t at = 0; at < COUNT_OF(stream->fields); at++)
        if (memcmp(data + stream->fields[at].offset, &stream->fields[at].value, 4))
            return false;
    return true;
}

static void flag_streams_in(struct thread *thread, long start, long size)
{
    char *data = malloc(size);
    bool is_read = data && read_memory(thread, start, data, size);
    for (long at = 0; is_read && at + STREAM_BYTES <= size; at += sizeof(long))
        for (const struct stream *stream = streams; stream < streams + COUNT_OF(streams); stream++)
            if (is_at(stream, data + at)) {
                uint32_t flags = stream->fields[0].value | stream->by_lines;
                has_helped |= write_memory(thread, start + at, &flags, sizeof flags);
            }
    free(data);
}

static void flag_own_stream(struct thread *thread)
{
    FILE *maps = open_proc(thread->id, "maps");
    long start, end, inode;
    char rights[5];
    while (maps && fscanf(maps, "%lx-%lx %4s %*x %*s %ld%*[^\n]", &start, &end, rights, &inode) == 4)
        if (inode && rights[1] == 'w')
            flag_streams_in(thread, start, end - start);
    if (maps)
        fclose(maps);
}

/* The words at the top of a new program's stack. See `find_vdso_entry` in hand_over.c. */
struct stack {
    long words[MOST_STACK_WORDS + 1];
    int count, variables_at;
    long texts_end; /* the address after the text of the last argument or variable */
    bool has_loader;
};

static bool read_stack(struct thread *thread, struct stack *stack)
{
    long top = thread->at_call.rsp, *words = stack->words;
    if (!read_memory(thread, top, words, 2 * sizeof *words))
        return false;
    /* The text of the first argument lies above all those words. */
    long known = earlier((words[1] - top) / (long)sizeof *words, MOST_STACK_WORDS);
    if (known <= words[0] || !read_memory(thread, top, words, known * sizeof *words))
        return false;
    int at = stack->variables_at = words[0] + 2;
    while (at < known && words[at])
        at++;
    stack->has_loader = false;
    for (at++; at + 1 < known && words[at] != AT_NULL; at += 2) {
        stack->has_loader |= words[at] == AT_BASE && words[at + 1];
        if (words[at] == AT_EXECFN)
            stack->texts_end = words[at + 1];
    }
    stack->count = at + 2;
    return stack->count <= known;
}

/* A program that sets its title may overwrite all from its first argument to the end of its last
 * variable. So the texts before that one must lie right below it. Returns where they now begin, or
 * 0 if they could not be copied. */
static long copy_texts_below(struct thread *thread, struct stack *stack, long *last)
{
    long start = stack->words[1], size = stack->texts_end - start, copy = *last - size;
    char *texts = size > 0 ? malloc(size) : NULL;
    bool is_copied =
        texts && read_memory(thread, start, texts, size) && write_memory(thread, copy, texts, size);
    free(texts);
    for (long *word = &stack->words[1]; word < last; word++)
        *word += *word ? copy - start : 0;
    return is_copied ? copy : 0;
}

/* Adds an item to the list in a variable, unless that has it. `name` ends with its "=". The stack is
 * written anew a little lower, with the variable's text above it. */
static void restore(struct thread *thread, struct stack *stack, const char *name, const char *item)
{
    char own[PATH_MAX], text[2 * PATH_MAX];
    long *first = &stack->words[stack->variables_at], *variable = first;
    for (; *variable; variable++)
        if (read_text(thread, *variable, own, sizeof own) && !strncmp(own, name, strlen(name)))
            break;
    if (*variable && strstr(own, item))
        return;
    snprintf(text, sizeof text, "%s%s%s", *variable ? own : name, *variable ? ":" : "", item);
    if (!*variable) {
        memmove(first + 1, first, (stack->count++ - stack->variables_at) * sizeof *first);
        variable = first;
    }
    *variable = thread->at_call.rsp - strlen(text) - 1;
    long lowest = variable[1] ? *variable : copy_texts_below(thread, stack, variable);
    long top = (lowest - stack->count * sizeof *first) & ~15L;
    if (lowest && write_memory(thread, *variable, text, strlen(text) + 1) &&
        write_memory(thread, top, stack->words, stack->count * sizeof *first)) {
        thread->at_call.rsp = top;
        has_helped = true;
    }
}

/* LD_PRELOAD would take a space for the end of the path. It then has only the library's name, and
 * the loader's search path has the folder, as in processes/output.py. */
static void restore_preload(struct thread *thread, struct stack *stack)
{
    char path[2 * PATH_MAX];
    const char *name = basename(line_buffers_path);
    snprintf(path, sizeof path, "/proc/%d/root%s", thread->id, line_buffers_path);
    if (access(path, R_OK) || strchr(line_buffers_path, ':'))
        return; /* the loader could not find it */
    bool has_a_space = strchr(line_buffers_path, ' ');
    restore(thread, stack, "LD_PRELOAD=", has_a_space ? name : line_buffers_path);
    snprintf(path, sizeof path, "%.*s", (int)(name - line_buffers_path - 1), line_buffers_path);
    if (has_a_space && read_stack(thread, stack))
        restore(thread, stack, "LD_LIBRARY_PATH=", path);
}

/* The thread has just made an exec. It will begin with the registers in `at_call`. */
void buffer_by_lines(struct thread *thread)
{
    static struct stack stack;
    if (!thread->flushes_lines || !read_stack(thread, &stack))
        return;
    if (stack.has_loader)
        restore_preload(thread, &stack);
    else
        flag_own_stream(thread);
}
