punctual_part(record punctual_plant punctual_wire csv)
