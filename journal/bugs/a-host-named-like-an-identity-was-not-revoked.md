# `--revoke` reported success and shut nobody out, if a host's name looked like an identity

**How it showed.** `winnow workers --revoke node-000012` succeeded for a host that was not on the list of workers. Its key, `node-000012-54fde5`, went on working.

**Found by.** An independent check of the operator's tools, by reading. A test then showed it.

**Cause.** An unlisted name that ends in six hexadecimal digits was taken for an identity, since a key may be stolen before it is used.

**Fix.** The farm cannot tell which was meant, so such an entry covers both: that identity, and every key that was made for a host of that name.

**Test.** `tests/farm/storage/ledger/test_server.py::test_so_is_the_key_of_an_unlisted_host_whose_name_looks_like_an_identity`.

**Cost.** Such a host can be taken back only with a key that is made under another name.
