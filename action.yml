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
    description: The commit that the change builds on. A bug that it has too does not fail the job.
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
        TARGET: ${{ inputs.target }}
        TOPOLOGY: ${{ inputs.topology }}
        MINUTES: ${{ inputs.minutes }}
        FIXED_BUGS: ${{ inputs.fixed-bugs }}
        WINNOW_URL: ${{ inputs.farm-url }}
        WINNOW_TOKEN: ${{ inputs.farm-token }}
        FARM_CA_FILE: ${{ inputs.farm-ca-file }}
        BUILD_COMMAND: ${{ inputs.build-command }}
        BASE: ${{ inputs.base }}
    - name: Keep what was found
      if: always()
      uses: actions/upload-artifact@v4
      with:
        name: ${{ inputs.artifact }}
        path: ${{ runner.temp }}/winnow
        if-no-files-found: ignore
