#!/bin/sh
# Changes OVN's northbound configuration as a cloud would. Usage: cloud.sh FUNCTION ARGUMENT...
#
# Network 1 is the switch net1, 10.0.1.0/24. Its VM 2 is the port net1-vm2, at 10.0.1.12. There is one
# router. A function may run twice, or without what it builds on, and then it does nothing.
set -eu
leader=$("$PYTHON" -S check.py leader)

nbctl() {
    said=$(ovn-nbctl --timeout=1 --db="$leader" "$@" 2>&1) && return
    case $said in *"not found"* | *"no row"*) return 0 ;; esac
    echo "$said"
    return 1
}

network() { nbctl --may-exist ls-add "net$1"; }
no_network() { nbctl --if-exists ls-del "net$1"; }

# On a second chassis, this moves the VM there.
vm() { # NET VM CHASSIS
    port=net$1-vm$2 addresses="02:00:00:00:0$1:0$2 10.0.$1.1$2"
    nbctl --may-exist ls-add "net$1" -- --may-exist lsp-add "net$1" "$port" \
        -- lsp-set-addresses "$port" "$addresses" -- lsp-set-port-security "$port" "$addresses" \
        -- set Logical_Switch_Port "$port" "options:requested-chassis=hv$3"
    ovs-vsctl --timeout=1 --no-wait --may-exist add-port br-int "$port" \
        -- set Interface "$port" "external_ids:iface-id=$port"
}
no_vm() {
    nbctl --if-exists lsp-del "net$1-vm$2"
    ovs-vsctl --timeout=1 --no-wait --if-exists del-port "net$1-vm$2"
}

# The VM is switched off, and its port stays.
power_off() { ovs-vsctl --timeout=1 --no-wait --if-exists del-port "net$1-vm$2"; }

# A container inside the VM has a port of its own, on the other network, behind a VLAN tag.
container() { # NET VM
    other=$((3 - $1))
    nbctl --may-exist lsp-add "net$other" "net$1-vm$2-container" "net$1-vm$2" 7 \
        -- lsp-set-addresses "net$1-vm$2-container" "02:00:00:00:0$other:2$2 10.0.$other.2$2"
}
no_container() { nbctl --if-exists lsp-del "net$1-vm$2-container"; }

attach() { # SWITCH MAC ADDRESS
    nbctl --may-exist ls-add "$1" -- --may-exist lr-add router \
        -- --may-exist lrp-add router "router-$1" "$2" "$3" -- --may-exist lsp-add "$1" "$1-router" \
        -- set Logical_Switch_Port "$1-router" type=router addresses=router "options:router-port=router-$1"
}
route() { attach "net$1" "02:00:00:00:0$1:ff" "10.0.$1.1/24"; }
no_route() { nbctl --if-exists lsp-del "net$1-router" -- --if-exists lrp-del "router-net$1"; }

disable() { nbctl lsp-set-enabled "net$1-vm$2" disabled; }
no_disable() { nbctl lsp-set-enabled "net$1-vm$2" enabled; }

deny() { nbctl --may-exist acl-add "net$1" to-lport 2000 "outport == \"net$1-vm$2\" && udp" drop; }
no_deny() { nbctl acl-del "net$1" to-lport 2000 "outport == \"net$1-vm$2\" && udp"; }

# Its members take UDP only from each other.
security_group() { # NET "VM..."
    group=group$1 ports=$(for each in $2; do echo "net$1-vm$each"; done)
    ovn-nbctl --timeout=1 --db="$leader" pg-add "$group" 2>/dev/null || true
    nbctl pg-set-ports "$group" $ports \
        -- --may-exist acl-add "$group" to-lport 1001 "outport == @$group && udp" drop \
        -- --may-exist acl-add "$group" to-lport 1002 \
        "outport == @$group && ip4.src == \$${group}_ip4 && udp" allow-related
}
no_security_group() { nbctl pg-del "group$1"; }

load_balancer() { # NET VM
    nbctl --may-exist lb-add "balancer$1" "10.0.$1.100:80" "10.0.$1.1$2:80,10.0.$1.13:80" tcp \
        -- --may-exist ls-lb-add "net$1" "balancer$1"
}
no_load_balancer() { nbctl --if-exists lb-del "balancer$1"; }

routed_balancer() { nbctl --may-exist lr-lb-add router "balancer$1"; }
no_routed_balancer() { nbctl --if-exists lr-lb-del router "balancer$1"; }

static_route() { nbctl --may-exist --ecmp lr-route-add router 10.9.0.0/16 "10.0.$1.1$2"; }
no_static_route() { nbctl --if-exists lr-route-del router 10.9.0.0/16 "10.0.$1.1$2"; }

gateway() { # CHASSIS
    attach public 02:00:00:00:ff:ff 172.16.0.1/24
    nbctl clear Logical_Router_Port router-public gateway_chassis
    nbctl lrp-set-gateway-chassis router-public "hv$1" \
        -- --may-exist lr-nat-add router snat 172.16.0.1 10.0.0.0/16
}
no_gateway() { nbctl --if-exists lrp-del router-public -- --if-exists ls-del public; }

floating_ip() { nbctl --may-exist lr-nat-add router dnat_and_snat "172.16.0.$1$2" "10.0.$1.1$2"; }
no_floating_ip() { nbctl --if-exists lr-nat-del router dnat_and_snat "172.16.0.$1$2"; }

# The numbers that stand for a switch and for a port in a tunnel's header. No two ask for the same.
network_key() { nbctl set Logical_Switch "net$1" "other_config:requested-tnl-key=1$1$2"; }
port_key() { nbctl set Logical_Switch_Port "net$1-vm$2" "options:requested-tnl-key=1$2$3"; }

"$@"
