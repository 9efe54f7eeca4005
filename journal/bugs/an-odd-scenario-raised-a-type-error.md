# `api.record` raised Python's own errors for an odd scenario

**How it showed.** A list of JSON texts, a single dictionary or a line with a `Path` in it gave `ValueError` or `TypeError`, where `BadInputError` is promised.

**Found by.** An independent check of the commands at 6ab5cabb. 8c64a323 has it too.

**Cause.** The lines were written as JSON before anything had checked them.

**Fix.** An error in writing them is a `BadInputError` that says what to give.

**Test.** `test_a_scenario_that_is_no_list_of_json_objects_is_refused`.
