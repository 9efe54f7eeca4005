# Installs a farm on Debian 12 or Ubuntu 24.04, or upgrades one while it works. See docs/operations.md.
#
#   ansible-playbook -i inventory.ini farm.yml -e winnow_dist=$PWD/dist -e winnow_config=$PWD/config
#
# After `winnow configure --rotate-secrets`, and for a release that cannot work with the one that
# runs, add `-e all_at_once=true`. It is the only way through those two changes, so there is no gain
# to measure. It is off because the whole farm stops meanwhile. See journal/operating.md and
# journal/where-recovery-went-slow.md.

- name: Check the inventory against the configuration
  hosts: stores:coordinators:workers
  gather_facts: false
  any_errors_fatal: true
  tags: inventory
  tasks:
    - name: See that every store's machine is in it, since each restart waits for all of them
      vars:
        settings: "{{ lookup('file', winnow_config ~ '/coordinator.json') | from_json }}"
        left_out: "{{ settings.access.stores | map(attribute='host') | difference(groups['stores']) }}"
      ansible.builtin.assert:
        that: left_out | length == 0
        fail_msg: "Add {{ left_out | join(', ') }} to [stores] in the inventory."
        quiet: true
      run_once: true

- name: Install Winnow beside the version that runs
  hosts: stores:coordinators:workers
  become: true
  vars:
    wheel: "{{ lookup('fileglob', winnow_dist ~ '/winnow_farm-*.whl') }}"
    release: "/opt/winnow-{{ (lookup('pipe', 'sha256sum ' ~ wheel | quote))[:12] }}"
    roles_here: "{{ group_names | intersect(['stores', 'coordinators', 'workers']) | map('regex_replace', 's$', '') | list }}"
  tasks:
    - name: Install system packages
      ansible.builtin.apt:
        name: "{{ ['python3-venv'] + (['bubblewrap', 'iproute2', 'libdw1', 'util-linux'] if 'worker' in roles_here else []) }}"
        install_recommends: false
        cache_valid_time: 86400

    - name: Make the folders
      ansible.builtin.file: { path: "{{ item }}", state: directory, mode: "0755" }
      loop: [/etc/winnow, "{{ release }}"]

    - name: Copy the wheel, and the hashes of what it needs
      ansible.builtin.copy: { src: "{{ item }}", dest: "{{ release }}/", mode: "0644" }
      loop: ["{{ wheel }}", "{{ winnow_dist }}/requirements.txt"]

    - name: Install them
      ansible.builtin.shell:
        chdir: "{{ release }}"
        creates: "{{ release }}/bin/winnow"
        cmd: |
          set -e
          umask 022
          python3 -m venv .
          bin/pip install --quiet --require-hashes --no-deps -r requirements.txt
          bin/pip install --quiet --no-deps winnow_farm-*.whl

    - name: Ask the stores that run whether they can work with it
      ansible.builtin.command: >-
        {{ release }}/bin/winnow stores --config /etc/winnow/store.json
      when: "'store' in roles_here and not all_at_once | default(false) | bool"
      register: asked
      changed_when: false
      failed_when: "'cannot work with this one' in asked.stdout"
      any_errors_fatal: true

    - name: Read the secrets with which a store runs
      ansible.builtin.slurp:
        src: /etc/winnow/store.json
      when: "'store' in roles_here and not all_at_once | default(false) | bool"
      register: in_use
      failed_when: false
      no_log: true

    - name: See that the new secrets can work with those
      vars:
        old: "{{ (in_use.content | b64decode | from_json).access }}"
        new: "{{ (lookup('file', winnow_config ~ '/store.json') | from_json).access }}"
      ansible.builtin.assert:
        that: old.ledger_secret == new.ledger_secret and old.authority == new.authority
        fail_msg: The secrets or the authority have changed, so every node must stop. Add -e all_at_once=true.
        quiet: true
      when: in_use.content is defined
      any_errors_fatal: true

    # A node that runs keeps its own folder. It takes the new one at its next start.
    - name: Make it the current version
      ansible.builtin.file: { src: "{{ release }}", dest: /opt/winnow, state: link }
      register: program

    - name: Make a user for each role
      ansible.builtin.user:
        { name: "winnow-{{ item }}", system: true, create_home: false, shell: /usr/sbin/nologin }
      loop: "{{ roles_here }}"

    - name: See that a worker's user may make the namespaces of its sandbox
      ansible.builtin.shell: |
        as_worker() { runuser -u winnow-worker -- "$@"; }
        as_worker bwrap --unshare-all --ro-bind / / true || as_worker unshare --map-root-user --net --mount true || {
          echo "No worker could run here: allow user namespaces. On Ubuntu, give /usr/bin/bwrap an AppArmor profile with userns." >&2
          exit 1
        }
      when: "'worker' in roles_here and (lookup('file', winnow_config ~ '/worker.json') | from_json).sandbox in ['auto', 'bubblewrap', 'unshare']"
      changed_when: false

    - name: Give each role its own secrets, and no others
      ansible.builtin.copy:
        src: "{{ winnow_config }}/{{ item }}.json"
        dest: /etc/winnow/
        owner: "winnow-{{ item }}"
        mode: "0400"
      loop: "{{ roles_here }}"
      diff: false
      register: secrets

    - name: Give a worker's machine the key that `winnow configure --workers` made for it
      ansible.builtin.copy:
        src: "{{ winnow_config }}/machines/{{ inventory_hostname }}.key"
        dest: /etc/winnow/machine.key
        owner: winnow-worker
        mode: "0400"
      when: "'worker' in roles_here"
      diff: false
      register: key

    - name: Install the units
      ansible.builtin.copy: { src: ../systemd/, dest: /etc/systemd/system/, mode: "0644" }
      register: units

    - name: Work out the units of this machine
      vars:
        settings: "{{ lookup('file', winnow_config ~ '/coordinator.json') | from_json }}"
      ansible.builtin.set_fact:
        store_units: "{{ settings.access.stores | selectattr('host', 'eq', inventory_hostname) | map(attribute='name') | map('regex_replace', '^', 'winnow-store@') | list }}"
        coordinator_units: "{{ settings.coordinators | selectattr('host', 'eq', inventory_hostname) | map(attribute='name') | map('regex_replace', '^', 'winnow-coordinator@') | list }}"
        worker_units: "{{ ['winnow-workers'] if 'worker' in roles_here else [] }}"

    # These go by files and not by what this run has changed, so that a run which stops half-way is
    # finished by the next.
    - name: See whether the units were marked for what is installed now
      ansible.builtin.shell: |
        installed=$({ readlink /opt/winnow; cat /etc/winnow/*.json /etc/winnow/*.key /etc/systemd/system/winnow-*.service; } 2>/dev/null | sha256sum)
        echo "$installed"
        [ "$installed" = "$(cat /etc/winnow/marked-for 2>/dev/null)" ]
      register: marked
      changed_when: marked.rc != 0
      failed_when: marked.rc not in [0, 1]

    - name: Mark the units that must be restarted
      ansible.builtin.copy: { content: "", dest: "/run/{{ item }}.outdated", mode: "0644" }
      loop: "{{ store_units + coordinator_units + worker_units }}"
      when: marked is changed or program is changed or secrets is changed or key is changed or units is changed

    - name: Note what they were marked for
      ansible.builtin.copy: { content: "{{ marked.stdout }}", dest: /etc/winnow/marked-for, mode: "0600" }
      when: marked is changed

    - name: Stop every node, since old and new passwords do not mix
      ansible.builtin.systemd: { name: "{{ item }}", state: stopped }
      loop: "{{ worker_units + coordinator_units + store_units }}"
      when: all_at_once | default(false) | bool

    - name: Start whatever does not run
      ansible.builtin.systemd: { name: "{{ item }}", state: started, enabled: true, daemon_reload: true }
      loop: "{{ store_units + coordinator_units + worker_units }}"
      register: started

    - name: Those have the new version already
      ansible.builtin.file: { path: "/run/{{ item.item }}.outdated", state: absent }
      loop: "{{ started.results }}"
      loop_control: { label: "{{ item.item }}" }
      when: item.status.ActiveState != 'active'

- name: Restart the stores, one at a time
  hosts: stores
  become: true
  serial: 1
  any_errors_fatal: true
  tasks:
    # There is no use in waiting for room, or for a store that needs its bucket's new keys, unless it
    # has just been restarted with those.
    - name: Restart it once all are whole, and wait until they are whole again
      ansible.builtin.shell:
        removes: "/run/{{ item }}.outdated"
        cmd: |
          set -e
          await_the_stores() {
            deadline=$(($(date +%s) + 3600))
            until said=$(/opt/winnow/bin/winnow stores --config /etc/winnow/store.json --wait 10); do
              case "$said" in
                *"no store has blob"* | *"cannot work with this one"* | "") deadline=0 ;;
                *"safe to restart"*)
                  echo "$said" | grep "safe to restart" | grep -Fqw -- "${1:-nobody}" || return 0 ;;
              esac
              [ "$(date +%s)" -lt "$deadline" ] || { echo "$said"; return 1; }
            done
          }
          await_the_stores
          systemctl restart {{ item }}
          await_the_stores {{ item.split('@')[-1] }}
          rm /run/{{ item }}.outdated
      loop: "{{ store_units }}"

- name: Restart no coordinator while another is down
  hosts: coordinators
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    # An earlier run may have left one that refuses its configuration, and that systemd keeps starting.
    - name: See that each stays up which has the new version already
      ansible.builtin.shell:
        creates: "/run/{{ item }}.outdated"
        cmd: |
          set -e
          sleep 5
          pid=$(systemctl show --value --property MainPID {{ item }})
          sleep 15
          [ "$pid" -gt 0 ]
          kill -0 "$pid"
      loop: "{{ coordinator_units }}"
      changed_when: false

- name: Restart the coordinators, one at a time
  hosts: coordinators
  become: true
  serial: 1
  any_errors_fatal: true
  tasks:
    - name: Restart it, give the others time to take over its jobs, and see that it stays up
      ansible.builtin.shell:
        removes: "/run/{{ item }}.outdated"
        cmd: |
          set -e
          systemctl restart {{ item }}
          pid=$(systemctl show --value --property MainPID {{ item }})
          sleep 15
          [ "$pid" -gt 0 ]
          kill -0 "$pid"
          rm /run/{{ item }}.outdated
      loop: "{{ coordinator_units }}"

- name: Restart the workers, a quarter at a time
  hosts: workers
  become: true
  serial: 25%
  tasks:
    - name: Restart them. Their replays are run again elsewhere
      ansible.builtin.shell:
        removes: /run/winnow-workers.outdated
        cmd: systemctl restart winnow-workers && rm /run/winnow-workers.outdated
