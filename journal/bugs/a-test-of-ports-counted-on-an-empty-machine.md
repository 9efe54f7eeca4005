# A test of ports counted on a machine with few farms

**How it showed.** `test_a_farm_that_is_down_keeps_its_ports` failed once, on a machine with the folders of very many old farms.

**Found by.** The test suite.

**Cause.** The test, and not Winnow. It claimed 40 of the machine's 200 blocks of ports. Once every block belongs to some farm, a new one rightly shares with a farm that is down.

**Fix.** The test keeps its claims in a folder of its own. It demands what it did before.

**Test.** The same.
