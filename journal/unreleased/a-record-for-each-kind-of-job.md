# A record for each kind of job

**The problem.** `Job` had 57 fields for four kinds of work. Code told the kinds apart in three ways (`job.kind`, `job.night`, `job.group`), and kept asserting that `job.night` was not None.
Nothing said which fields a campaign could have, and a campaign with no settings was a valid record.

| Option | For | Against |
|---|---|---|
| One `Job` with a nested record for each kind | the usual shape | every stored record needs a migration, and the API's fields move |
| Default values on a base class, which each kind overrides | almost no caller changes | the type checker still lets a night be asked for its result |
| **A base class, and four subclasses that are tagged by `kind`** | the stored JSON already has that tag, and decoding passes over other kinds' fields | the type checker then found 503 errors in 102 files |

Only the last was built. Ledgers of all three formats open with no migration, which `tests/farm/records/test_earlier_farms.py` checks on stored ones. New records are shorter, since they lack the other kinds' fields.

Scripts may read `result` or `found_job` from every job of a list. So the API and `winnow status --json` still give every field for every job (`status_of`). We first forgot the record within a night's report, and the fault tests caught two different answers with one version.

Two things escape the type checker: templates, and `msgspec.structs.replace`. `JobProgress` is still one record for all kinds, and fails at run time if it sets a field that its job lacks.

**Campaigns still have a job for each run.** We had meant to give them the night's path. But `winnow campaign` answers with one job for each run, and promise J13 gives each failed one a `trace` and a `found_job`, which a lease cannot do.
The rules of a run are already in one class, `CampaignRun`, which a night's shifts use too.
