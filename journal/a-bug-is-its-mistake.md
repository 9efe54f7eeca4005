# A bug is its mistake

The figures are being collected.
