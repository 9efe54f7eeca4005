# `make test` failed without packages that the README did not name

**How it showed.** With only what the README named, seven tests failed: three of `deploy/`, that of etcd, and the guides of Gannet, Osprey and OVN.

**Found by.** An independent review of `422eb5c`.

**Cause.** The other tests of outside programs skip when those are missing, and these did not. The README did not say where the list of packages is.

**Fix.** They skip too, and the README says what is needed. CI has all the packages, and still refuses any skip.

**Test.** Those seven, run with their programs off the `PATH`.
