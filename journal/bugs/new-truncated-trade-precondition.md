# A cut trade file settled without its precondition

An independent test of the clients cut a file before its last cell, `expected_version`, and the sale was saved. The list of columns that
need a final line break omitted six.

Now every last cell needs one, except a note or a complete keyword such as `true`. Test: `TestTruncatedLastCellRejectsTheFile`.
