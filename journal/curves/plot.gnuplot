# Draws curves.svg from runs.csv, one point per run. Run it in this directory.
set terminal svg size 900,600 background "white"
set output "curves.svg"
set datafile separator comma
set datafile columnheaders
set multiplot layout 2,2
set grid
set yrange [0:*]
unset key
select_value(series) = strcol("series") eq series ? column("value") : NaN
set style line 1 pointtype 7 pointsize 0.6 linecolor "#1f5fa8"
set xlabel "Offered transfers/s"; set xrange [0:85000]
set ylabel "p99, ms"
plot "runs.csv" using (select_value("rate")):"p99_ms" linestyle 1
set ylabel "CPU per transfer, µs"
plot "runs.csv" using (select_value("rate")):"cpu_us_per_transfer" linestyle 1
set xlabel "Ledgers, at 30,000/s"; set xrange [0:105]
plot "runs.csv" using (select_value("ledgers")):"cpu_us_per_transfer" linestyle 1
set xlabel "Issuers per hot receipt, at 10,000/s"; set xrange [0:11]
plot "runs.csv" using (select_value("issuers")):"cpu_us_per_transfer" linestyle 1
unset multiplot
