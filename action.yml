name: Winnow
description: >-
  Checks that a pull request to a network controller brings back no fixed bug, and fuzzes it for a
  few minutes. docs/github.md shows a workflow.

inputs:
  target:
    description: The controller's target file, in the repository.
    required: true
  topology:
    description: The network to fuzz on.
    default: fat-tree:20
  minutes:
    description: How long to fuzz. With 0, only the fixed bugs are replayed.
    default: "5"
  fixed-bugs:
    description: A folder with the results of fixed bugs. Without it, they come from the farm.
    default: ""
  farm-url:
    description: The farm's coordinators, separated by commas.
    default: ""
  farm-token:
    description: A token of the farm. One that may only read will do.
    default: ""
  farm-ca-file:
    description: >-
      A file with the farm's certificate authority, such as a copy of its authority.pem in the
      repository. Without it, WINNOW_CA_FILE or the system's authorities are used.
    default: ""
  build-command:
    description: >-
      A shell command that builds and installs the controller in a clone, to judge earlier commits,
      or "true" if nothing is built. Without it, no bug is put down to the base.
    default: ""
  base:
    description: >-
      The commit that the change builds on. A bug that it has too does not fail the job. By default
      it is the commit of the base branch into which the change was merged.
    default: ${{ github.event.pull_request.base.sha }}
  artifact:
    description: The name under which the traces, their pages and the JUnit file are kept.
    default: winnow

runs:
  using: composite
  steps:
    - name: Install Winnow
      shell: bash
      run: make -C "$GITHUB_ACTION_PATH" install
    - name: Replay the fixed bugs, and fuzz
      shell: bash
      run: bash "$GITHUB_ACTION_PATH/deploy/github/check-pull-request"
      env:
        WINNOW_ACTION_TARGET: ${{ inputs.target }}
        WINNOW_ACTION_TOPOLOGY: ${{ inputs.topology }}
        WINNOW_ACTION_MINUTES: ${{ inputs.minutes }}
        WINNOW_ACTION_FIXED_BUGS: ${{ inputs.fixed-bugs }}
        WINNOW_URL: ${{ inputs.farm-url }}
        WINNOW_TOKEN: ${{ inputs.farm-token }}
        WINNOW_ACTION_FARM_CA_FILE: ${{ inputs.farm-ca-file }}
        WINNOW_ACTION_BUILD_COMMAND: ${{ inputs.build-command }}
        WINNOW_ACTION_BASE: ${{ inputs.base }}
        WINNOW_ACTION_EVENT_BASE: ${{ github.event.pull_request.base.sha }}
    - name: Keep what was found
      if: always()
      uses: actions/upload-artifact@v4
      with:
        name: ${{ inputs.artifact }}
        path: ${{ runner.temp }}/winnow
        if-no-files-found: ignore
