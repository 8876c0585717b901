# Reading users' files

## Problem

Device and flow lists come from spreadsheets, in any locale. A misread number is worse than a refusal: a period of
`1.000` read as 1 ms in place of 1,000 floods the mesh, and nothing says why.

## Options

1. **Strict CSV only.** No misreads, but every export from a German or French Excel is refused.
2. **The separator decides the decimal mark:** semicolons mean decimal commas. Wrong for Swiss exports, which have
   semicolons and decimal points, and it says nothing for tabs.
3. **Read each cell both ways.** Most cells have one valid reading, or two equal ones. Only the shape `d,ddd` or `d.ddd`
   has two. Those follow the cells in the same file that have just one, and a flow list nearly always has such a cell
   in its `q` column. With no evidence, or evidence both ways, the cell is a mistake that shows both readings.

The first two were dismissed on the examples above, and not built. The third is `plant/sheet.cpp`.

Columns that we don't know posed a like choice. Refusing them refuses every real instrument index, which has dozens.
Ignoring them turns `priorty` into the default priority, silently. They are ignored unless they are within two edits of,
or an abbreviation of, a column that is absent.

Encodings are not guessed. Names must be UTF-8, and other columns may hold anything.

## Results

The starter plant's four files were rewritten in 190 ways, as spreadsheets and people save or mistype them. 118 gave the
expected result, 69 were refused with file and cause, and 3 changed the plant's name on purpose. None was misread.
Among the refused are forms that could have been accepted: `4000 ms` in a cell, and `(14)` for -14.

Suggesting a name for an unknown one reads every name, so a flow list for the wrong plant would take quadratic time.
Only the first 30 mistakes get a suggestion.

## Numbers for names

Numbering by row breaks a live plant as soon as someone sorts a sheet. A 16-bit hash of the name collides long before
2,580 names. So a live plant keeps a table of every name that it has ever had.

The obvious hardware count for a device is the larger of the file's and the saved one, plus one if the device had
been removed. That hides a replacement: a device that came back has count 1 while its file says 0, so raising the file's
to 1 leaves the old key valid. The count is now the sum of the file's highest value and the number of returns.

## Details that the manual leaves out

| key of `[radio]` | range |
|---|---|
| `bitrate_kbps` | 10 to 4,000 |
| `channels` | a list of channels from 11 to 26 |
| `gateway_radios` | 1 to 16 |
| `tx_power_dbm` | -40 to 30 |
| `noise_dbm` | -130 to -40 |
| `queue_messages` | 1 to 4,096 |
| `neighbours` | 1 to 255 |
| `clock_ppm` | 0 to 1,000 |
| `host_delay_us` | 0 to 100,000 |
| `ifs_us` | 0 to 100,000 |
| `path_loss_exponent` | 1 to 8 |
| `shadowing_db` | 0 to 30 |
| `channel_spread_db` | 0 to 30 |
| `fading_db` | 0 to 30 |
| `fading_s` | 0.001 to 86,400 |
| `receiver_spread_db` | 0 to 30 |
| `lock_db` | -20 to 30 |
| `capture_db` | -20 to 30 |
| `site_seed` | from 0 |
| `links`, `noise_trace` | a file, relative to the plant |

- A heading such as `Fail safe` or `Upper limit` counts as a misspelling only if a valve has a number under it.
- A flow with q above 0.999 is a mistake to `check`. The other commands carry it, and it is never admitted.
- `check --json` gives its remarks on valves and columns as `cautions`, each with a `kind`, `names` and `text`.
- A value's name in another letter case needs no new file for the device.
- A `loss` event may leave out one of `drop` and `corrupt`.
