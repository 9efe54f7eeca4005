package main

import (
	"fmt"
	"strings"
)

// The planted bugs, and whether each is on. README.md describes them.
var bugs = map[string]bool{
	"ambiguous-claim": false,
	"closed-channel":  false,
	"lost-wakeup":     false,
	"overtaken-plan":  false,
	"quiet-heir":      false,
	"twin-connection": false,
}

func switchBugsOn(names string) error {
	for _, name := range strings.FieldsFunc(names, func(r rune) bool { return r == ',' }) {
		if _, isKnown := bugs[name]; !isKnown && name != "all" {
			return fmt.Errorf("TERN_BUGS names %q, which is not in README.md", name)
		}
		for bug := range bugs {
			bugs[bug] = bugs[bug] || name == bug || name == "all"
		}
	}
	return nil
}
