# The scoreboard after the work on bounds, loss and repair

One run of each row on the unused draw 42, at 78159da6. That is before a proof could stand on a new path, and before full hops got their old margins back, which probably costs share under loss.
No earlier build was run on this draw. On draw 41, c12b1956 had means of 0.885, 0.980 and 0.779, with shares of 0.516 in `lossy` and 0.792 in `upset`.

```
                                         share (goal)   priority 0     loops held
main:marrowind-r8/alarm                  0.999 (0.995)  1.000 (0.995)  1.000 (0.97)
main:marrowind-r2/alarm                  0.981 (0.98)   1.000 (0.99)   0.975 (0.95)
main:marrowind-r1/alarm                  0.382 (0.7)    0.993 (0.99)   0.100 (0.9)   short
main:marrowind-r8/unit-alarm             0.988 (0.98)   1.000 (0.99)   1.000 (0.95)
main:works-4201-r8/alarm                 0.973 (0.99)   1.000 (0.99)   0.775 (0.95)  short
main:works-4202-r8/alarm                 0.944 (0.99)   0.996 (0.99)   0.375 (0.95)  short
main:works-4201-r2/alarm                 0.928 (0.95)   0.985 (0.99)   0.875 (0.9)   short
main:works-4202-r2/alarm                 0.826 (0.95)   0.940 (0.99)   0.575 (0.9)   short
small:hall-4201/alarm                    0.999 (0.99)   1.000 (0.995)  1.000 (1)
small:rack-4201/alarm                    1.000 (0.99)   1.000 (0.995)  1.000 (0.9)
small:yard-4201/alarm                    1.000 (0.99)   1.000 (0.99)   1.000 (0.88)
small:skid-4201/alarm                    0.981 (0.98)   0.981 (0.98)   0.733 (0.9)   short
fault:marrowind-r8/crash-in-alarm        0.960 (0.98)   0.960 (0.97)   0.725         short
fault:marrowind-r2/crash-in-alarm        0.901 (0.93)   0.940 (0.95)   0.775         short
fault:marrowind-r8/herd                  0.735 (0.85)   0.928 (0.95)   0.800         short
fault:marrowind-r8/interference          0.993 (0.995)  0.980 (0.99)   0.850 (0.9)   short
fault:works-4201-r8/lost-gateway         0.930 (0.96)   0.977 (0.95)   0.700         short
fault:works-4201-r8/overload             0.901 (0.95)   1.000 (0.99)   0.900 (0.9)   short
fault:hall-4201/overload                 0.502 (0.5)    1.000 (0.99)   0.750 (0.85)  short
any:any-4201/alarm                       0.905          0.993          0.800
any:any-4202/alarm                       0.894          0.951          0.556
any:any-4203/alarm                       0.984          1.000          1.000
any:any-4204/alarm                       0.863          1.000          1.000
any:any-4205/alarm                       0.982          0.997          0.900
any:any-4206/alarm                       0.967          0.954          0.556
any:any-4207/alarm                       0.995          0.999          0.967
any:any-4208/alarm                       0.960          1.000          1.000
any:any-4209/alarm                       0.869          0.995          0.600
any:any-4210/alarm                       0.996          0.997          0.889
any:any-4211/alarm                       0.987          0.985          0.933
any:any-4212/alarm                       0.699          0.979          0.250
lossy:marrowind-r8/alarm                 0.900 (0.95)   0.990 (0.99)   0.550 (0.9)   short
lossy:marrowind-r2/alarm                 0.460 (0.55)   0.855 (0.95)   0.050 (0.5)   short
lossy:works-4201-r8/alarm                0.705 (0.85)   0.927 (0.98)   0.375 (0.7)   short
lossy:hall-4201/alarm                    0.796 (0.9)    1.000 (0.97)   0.875 (0.7)   short
lossy:rack-4201/alarm                    0.925 (0.9)    0.999 (0.97)   1.000 (0.7)
lossy:yard-4201/alarm                    0.988 (0.9)    1.000 (0.97)   1.000 (0.7)
lossy:skid-4201/alarm                    0.602 (0.9)    0.640 (0.97)   0.167 (0.7)   short
upset:works-4201/late-gateway            0.830 (0.9)    0.928 (0.93)   0.225         short
upset:works-4201/power-dip               0.931 (0.9)    0.928 (0.93)   0.625         short
upset:hall-4201/late-gateway             0.897 (0.9)    0.997 (0.93)   0.375         short
upset:hall-4201/power-dip                0.937 (0.9)    0.990 (0.93)   0.625
upset:yard-4201/late-gateway             0.893 (0.9)    0.898 (0.93)   0.556         short
upset:yard-4201/power-dip                0.954 (0.9)    0.892 (0.93)   0.556         short
upset:skid-4201/late-gateway             0.485 (0.9)    0.511 (0.93)   0.067         short
upset:skid-4201/power-dip                0.884 (0.9)    0.885 (0.93)   0.300         short
any: mean                                0.925 (0.9)    0.987 (0.95)   0.787 (0.8)   short
lossy: mean                              0.768          0.916          0.574
upset: mean                              0.851          0.879          0.416
26 short, 0 broken; mean share 0.904, priority 0 0.985, loops 0.786
```
