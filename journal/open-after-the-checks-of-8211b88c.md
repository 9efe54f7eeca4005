# The bugs that stay open after the checks of 8211b88c

Independent checks of 8211b88c found more bugs than there was time to fix. Lost data, false passes of nights, and security came first. Nobody has tried to fix those below, except the last two of the farm, so none is known to be hard. [Known issues](../docs/known-issues.md) has their workarounds. Paths are under `src/winnow/`.

Each test asserts what a user should get, and is marked as expected to fail. Those that run a controller or a lab ask for one exact verdict, so a busy machine that costs a verdict cannot make them pass. Most were also run once with their trigger left out or mended by hand, and then passed. That was not done for those marked †.

## Labs

The tests are in `tests/testbed/routers/test_open_labs.py`. Most use static routes, since real daemons are slower and add nothing to the cause. Containerlab was not run, so what it does is taken from its source and its manual.

| How it shows | Cause | Test |
|---|---|---|
| A LAN or an EVPN fabric that carries no ARP **passes** | A host on a bridge sends to the right MAC address without asking for it (`testbed/routers/probes.py`) | `test_a_lan_that_carries_no_broadcast_is_a_blackhole` † |
| After `init`, `bgpd=no` **passes**, and a move to OSPF is blamed | `onboarding/lab.py` fixes the daemons in the target | `test_a_daemon_that_is_switched_off_after_init_does_not_run` |
| A lab whose image has `bgpd=no` **passes** | `onboarding/frr.py` guesses from the configuration, and the image's file is not read | `test_a_daemon_that_an_image_switches_off_does_not_run` † |
| A lab that forgets IPv6 forwarding **passes** | `testbed/routers/kernel.py` turns it on in every node. `test_a_lab_whose_hosts_have_ipv6_is_judged_by_that_too` relies on that | `test_a_lab_that_forgets_ipv6_forwarding_is_a_blackhole` |
| Ends with unequal MTUs **pass**, and equal ones are blamed | `trace/topologies/containerlab.py` reads neither a link's `mtu` nor an end's `mac` | `test_a_links_mtu_is_honoured_or_named` |
| A tunnel or a filter with a TTL of 1 **passes** | A probe gets the highest TTL at every hop (`testbed/routers/probes.py`) | `test_a_tunnel_whose_packets_expire_on_the_way_is_a_blackhole` † |
| A host with a spare route is blamed, or **passes** with a wrong first one | The last route to a prefix counts, whatever its `metric` or `table` (`trace/topologies/containerlab.py`) | `test_a_host_sends_by_its_route_with_the_lowest_metric` |
| A node that waits for its links in /sys is blamed | No sysfs is mounted for the node's own network | `test_a_node_finds_its_own_links_in_sys` |
| A host behind a bridge that names no gateway is blamed | It asks only for the addresses of the node at its cable (`testbed/routers/probes.py`) | `test_a_host_behind_a_bridge_that_names_no_gateway_uses_its_router` |
| A host that is added to a bridge after `init` is blamed | `onboarding/lab.py` fixes the bridge's ports in the target | `test_a_host_that_is_added_after_init_joins_its_bridge` |
| BGP with `update-delay`, and Babel after a reboot, are blamed | `onboarding/frr.py` does not know the first timer, and gives Babel 90 s. The labs passed with 200 and 400 s. The test's 180 s for Babel is a guess at the least that may do | `test_the_grace_of_a_lab_outlasts_what_its_routers_wait_for` † |
| A command with `$$i` fails, or gets its lab blamed | Containerlab makes that `$i`, and Winnow hands both dollars to the shell | `test_two_dollars_in_a_lab_stand_for_one` |
| VRRP, an anycast gateway and proxy ARP get no verdict | `testbed/routers/cables.py` waits for no answer that the kernel puts off | `test_a_gateway_that_only_a_macvlan_or_proxy_arp_answers_for_passes` |
| A switching loop takes minutes, and mostly gets no verdict | `testbed/routers/cables.py` carries a broadcast round for ever | None. One with a `grace` of 1 s found the loop in 2 of 5 runs on a crowded machine, so it could not be expected to fail |
| `bgpd_options="--daemon ..."` stops the lab | `onboarding/templates/frr.sh` removes the option only after a space | `test_a_daemons_options_may_begin_with_the_one_that_detaches_it` |
| Routers named `as65001` cannot run | `trace/topologies/drawings.py` takes a name's number for its switch, however large | `test_routers_may_be_named_after_their_autonomous_systems` |

## P4Runtime and gNMI

The tests are in `tests/fabric/grpc/test_open_devices.py`, and hand their requests straight to a switch. What a switch should do is taken from the specifications.

| How it shows | Cause | Test |
|---|---|---|
| A group **passes** with a weight of 0, too much weight, a member twice, or an action that its table lacks | `fabric/grpc/p4/entities.py` checks none of those | `test_a_group_that_the_specification_forbids_is_refused` † |
| A prefix with no length or with a netmask, an impossible address and an impossible MTU **pass** | `fabric/grpc/gnmi/setting.py` does not check by OpenConfig's types | `test_a_value_that_openconfig_forbids_is_refused` † |
| A manager that subscribes to a port's state and a counter in one call is blamed | The whole call is refused, and `fabric/network.py` excuses that for good after one clean settle | `test_a_manager_whose_subscription_is_refused_again_and_again_cannot_be_blamed` |
| A controller that resets a counter by a MODIFY with no action is blamed | `fabric/grpc/p4/entities.py` allows that only for a default entry | `test_an_entry_that_is_modified_without_an_action_keeps_its_own` † |

## One run, and the search

The tests are in `tests/testbed/test_open_verdicts.py`, and the first in `tests/minimize/test_open_sameness.py`.

| How it shows | Cause | Test |
|---|---|---|
| The result of a thread's AttributeError is of another one in the same function | `trace/crashes.py` masks quoted words, and `diagnosis/stack.py` reads no stack of a thread | `test_two_errors_that_end_a_thread_in_one_function_are_told_apart` |
| Shared memory fails under `disk-full` | The limit on a file's size also holds for tmpfs and `memfd` | `test_a_full_disk_leaves_shared_memory_alone` |
| A process that is paused between its failed write and its death is blamed for a crash | `testbed/processes/full_disks.py` counts the pause towards `grace` | `test_a_process_may_die_of_a_failed_write_once_its_pause_is_over` |
| At `controller-crash`, one process logs that another of its machine has died | `testbed/processes/supervisor.py` kills them in turn, and judges their late lines. The test widens the gap | `test_no_process_of_a_machine_that_crashes_sees_another_die` |
| Backups that watch their leader only by TCP keepalives never take over in a partition | The proxy's own socket answers the probes | `test_keepalives_time_out_across_a_partition` |
| "ERROR: ld.so" about Winnow's own library is a forbidden line | `testbed/processes/output.py` drops it from the output, and nothing does so from a log file | `test_the_loaders_complaint_about_winnows_library_is_no_forbidden_line` |
| An image cannot empty its /tmp if Winnow is installed in the machine's | `testbed/processes/image_root.py` mounts the library at its own path | `test_an_image_can_empty_its_tmp_though_winnow_is_installed_in_the_machines` |
| In such an installation, a lab's node cannot find `{python}` | Probably its own /tmp hides the machine's | None, since it takes a second installation |
| With a `grace` under 0.25 s, a correct controller can get no verdict | `testbed/openflow/dialing.py` counts Winnow's own resets and kills as flapping. The test widens the second within which they must come | `test_resets_that_a_scenario_asks_for_cost_no_verdict` |

## The farm and its clients

| How it shows | Cause | Test |
|---|---|---|
| Open searches stand still on nearly full disks, while their workers stay busy | `farm/storage/blobs/folder.py` refuses every blob below half of `reserve_bytes`, and a worker gives up a replay whose log is refused | `test_an_open_search_can_save_a_replays_log_while_a_third_of_the_reserve_is_free`. It asks only the stores, so a fix in the worker needs another test |
| Some 300 searches of a binary of 2.3 MB took over 3 GB on each store | Not confirmed. The binary seems to be stored with each log | None |
| A calm night on 600 workers lost 93 of 6,179 runs, as one coordinator twice saw no store serving | Not known | None, since it came once |
| A controller with 1.2 GiB of state gets no evidence | `testbed/processes/evidence.py` copies up to 1 GiB into the job's own folder, which counts against its 2 GiB | None. The worker measures now and then, so a small copy would be seen only by chance |
| The Action cannot run a P4Runtime or gNMI controller | `make install` lacks the extra `grpc`. By their text, so do the playbook and the container | `test_the_action_installs_what_p4runtime_and_gnmi_switches_need` † |
| After a pause for GitHub's rate limit, a live bug's issue stays closed | `farm/tickets/thread.py` takes any closing over 30 s after Winnow's comment for a person's | `test_an_issue_whose_closing_a_rate_limit_has_delayed_is_reopened` |
| `tickets` undoes a person's reassignment | `farm/tickets/github.py` takes what Winnow wrote with a private member's token for a stranger's | `test_a_persons_reassignment_stays_after_a_run_with_a_private_members_token` |
| `winnow_jobs` and `winnow_bugs` leave out other teams | `farm/frontend/api/metrics.py` counts what the token may see | `test_the_gauge_of_jobs_is_of_the_whole_farm` |
| A bundle carries a `.netrc`, and every reader gets a `.git` among an old trace's files | Only a target's `files` are searched as they are packed, and only bundles and images as they are fetched | `test_a_bundle_with_a_file_of_passwords_is_refused_or_packed_without_it` †, `test_no_reader_gets_a_token_that_an_earlier_release_put_among_a_traces_files` † |
| `backup --reclaim` leaves junk from before a restore | An earlier ledger may have acknowledged any such blob, so all are spared | `test_junk_from_before_a_restore_is_reclaimed` † |
