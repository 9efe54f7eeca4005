import math

from winnow.night.pace import fuzzing_seconds, fuzzing_share

NIGHT_S = 3600
MANY = 100  # searches


def test_a_night_in_which_new_bugs_never_stop_coming_still_fuzzes_most_of_the_time() -> None:
    searched = fuzzed = 0.0
    for second in range(round(fuzzing_seconds(NIGHT_S))):
        share = fuzzing_share(MANY, searched, second / NIGHT_S, 25 * second, second)
        searched, fuzzed = searched + (1 - share) / NIGHT_S, fuzzed + share / NIGHT_S
    assert fuzzed > 0.7


def test_a_night_of_eight_hours_fuzzes_for_four_fifths_of_it_whatever_it_finds() -> None:
    night_s, searched, fuzzed = 8 * 3600, 0.0, 0.0
    for second in range(round(fuzzing_seconds(night_s))):
        share = fuzzing_share(MANY, searched, second / night_s, 25 * second, second)
        searched, fuzzed = searched + (1 - share) / night_s, fuzzed + share / night_s
    assert fuzzed > 0.8


def test_only_a_possible_new_bug_lowers_the_share_of_the_fuzzing() -> None:
    usual = fuzzing_share(0, 0, 0, NIGHT_S)
    assert fuzzing_share(MANY, 0, 0, NIGHT_S) < usual == fuzzing_share(MANY, 0.5, 0, NIGHT_S)


def test_each_first_search_takes_one_worker_of_a_small_farm_until_one_is_left_to_fuzz() -> None:
    shares = (fuzzing_share(searches, 0, 10 / 420, 4 * 10, 10) for searches in range(1, 6))
    assert [math.ceil(4 * each) for each in shares] == [3, 2, 1, 1, 1]


def test_a_short_night_gives_its_first_searches_what_they_need_on_a_farm_of_any_size() -> None:
    assert fuzzing_share(MANY, 0.3, 0.8, 5 * 300, 300) < fuzzing_share(
        MANY, 0.3, 0.8, 600 * 300, 300
    )
    assert fuzzing_share(MANY, 0.3, 0.8, 600 * 300, 300) == 0.5
