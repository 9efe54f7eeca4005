# Builds ../timekeeper. It is static, so that one build runs on every x86-64 Linux.
CFLAGS ?= -O2 -Wall -Wextra -Wno-missing-field-initializers
SOURCES := $(filter-out vdso.c,$(wildcard *.c))

../timekeeper: $(SOURCES) $(wildcard *.h) vdso.so
	$(CC) $(CFLAGS) -s -static -o $@.new $(SOURCES) || $(CC) $(CFLAGS) -s -o $@.new $(SOURCES)
	mv $@.new $@

vdso.so: vdso.c vdso.h vdso.lds
	$(CC) $(CFLAGS) -s -shared -fPIC -nostdlib -fno-stack-protector -o $@ vdso.c \
		-Wl,-T,vdso.lds,--hash-style=both,--build-id=none,-soname,linux-vdso.so.1
	test $$(wc -c < $@) -le 4064  # it must leave room in its page for the settings
