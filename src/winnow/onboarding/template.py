"""The text of the target file that `winnow init` writes, with a comment on each setting."""

import json
from collections.abc import Sequence

EXAMPLE_COMMAND = ("{python}", "{here}/controller.py", "--port", "{openflow_port}")

_TEMPLATE = """\
# How Winnow runs your controller. Try it out with:
#
#     winnow check target.toml

name = %(name)s

# Started once for each replica, with no shell. It must accept OpenFlow 1.3 connections at
# 127.0.0.1:{openflow_port}, and stay in the foreground. Many runs share a machine, so it may use
# no file of a fixed name, and a fixed port only as docs/networks.md says. Instead:
#
#   {state_dir}   a folder of its own, which survives its crashes
#   {api_port}    a free port for anything else
#   {topology}    a JSON file with the switches, links and hosts
#   {here}        a copy of `files`
#   {python}      the Python that runs Winnow
command = %(command)s

# What must travel with a trace, as globs. A file named as {here}/... is added by itself.
# files = ["src/**/*.py"]

# A folder with a large build of your own, such as a JVM and its jars. Runs find it at {bundle}.
# bundle = "dist"

# Runs once on each machine, and fills {installed}: for libraries and programs too large to travel.
# install = ["{python}", "-m", "pip", "install", "--target", "{installed}",
#            "-r", "{here}/requirements.txt"]

# Runs before a replica's first start, for instance to write its configuration.
# prepare = ["{python}", "{here}/configure.py", "{topology}", "{state_dir}"]

# Log files, which are read like stdout and stderr.
# logs = ["{state_dir}/controller.log"]

# A replica learns its number from {replica}, listens for the others on {peer_port}, and reaches
# them at {peers}, which is "host:port,host:port,...".
replicas = %(replicas)d

[env]
# PYTHONPATH = "{installed}"

[peers]
# How the traffic between replicas is cut into messages: "lines", "u32", "length", "json", "http1",
# "http2" (gRPC) or "opaque". Leave it at first, and `winnow check` will suggest one.
framing = "opaque"

[openflow]
# If it wants TLS. Give it {tls_cert} and {tls_key}, and {tls_ca} to check the switches with.
# tls = true

# Each other process of a replica, such as a store. docs/several-processes.md has one for etcd.
# The controller reaches this one at {store_address}, and all of them at {store_addresses}.
# [[process]]
# name = "store"
# command = ["my-store", "--listen", "127.0.0.1:{store_port}", "--data", "{data_dir}"]
# ports = { store = "opaque" }
# ready = { port = "store" }

# A line of the log that tells of a change of state. The fuzzer aims its faults at these.
# [[state]]
# name = "leader"
# pattern = 'leader is (?P<leader>\\d+)'

[check]
# Add "isolation" if it keeps tenants apart, and "one-master" if it asks for the master role.
invariants = ["loop", "blackhole", "crash", "exception"]
grace = 2.0     # the seconds that it may take to mend a violation
startup = 30.0  # the seconds that it may take to start
# warmup = 1.0  # the seconds for which its timers go on setting the network up, as with LLDP

[fuzz]
# Switch off the faults that it never claimed to survive.
# A restart with an empty state folder (controller-wipe) is off unless you give it a weight.
# weights = { drop = 0, host-move = 0 }
# Commands for the fuzzer to run now and then, such as a reload.
# commands = [["sh", "-c", "kill -HUP {pid}"]]
"""


def target_text(name: str, command: Sequence[str], replicas: int) -> str:
    # JSON's strings and lists of them are TOML too.
    return _TEMPLATE % {
        "name": json.dumps(name, ensure_ascii=False),
        "command": json.dumps(list(command or EXAMPLE_COMMAND), ensure_ascii=False),
        "replicas": replicas,
    }
