// Package stuck holds no code but its tests. They get a decided round stuck, with seven
// server processes and real clients, and end it with the operators' own commands.
package stuck
