# A surplus cell changed a quantity

An independent test of the clients issued 24 kg for an unquoted `24,950`. The reader ignored empty cells past the header, and the comma had
pushed an empty last cell there.

A row may now have no more cells than the header, and as many as the other rows. If the last column is required, a shift cannot leave an
empty surplus, so that is still ignored. Cost: an export that ends every row but the header with a separator is refused if its last column
is optional.

Test: `TestShiftedCellsAreRefused`.
