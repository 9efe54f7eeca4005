# Builds ../line_buffers.so. It names no C library, so that it loads beside glibc and musl alike.
CFLAGS ?= -O2 -Wall -Wextra

../line_buffers.so: ignored_signals.c line_buffers.c main_thread.c python_stack.c
	$(CC) $(CFLAGS) -s -shared -fPIC -nostdlib -fno-stack-protector -U_FORTIFY_SOURCE -o $@.new $^
	mv $@.new $@
