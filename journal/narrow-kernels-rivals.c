// Rival AVX2 kernels for journal/narrow-kernels.md. Each adds 256 outer products of 192 bytes by
// 2,560 nibbles, and is checked against plain arithmetic. Build: gcc -O3 -march=haswell -mtune=znver3
#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
enum { R = 192, C = 2560, N = 256 };
typedef unsigned char u8;
typedef __m256i V;
#define AL __attribute__((aligned(64)))
#define LD(p) _mm256_loadu_si256((V *)(p))
#define ST(p, v) _mm256_storeu_si256((V *)(p), v)
#define BC(p) _mm256_broadcastsi128_si256(*(__m128i *)(p))
#define SH _mm256_shuffle_epi8
#define F(i, n) for (int i = 0; i < (n); i++)
#define U(i, n) _Pragma("GCC unroll 16") F(i, n)
#define M15 _mm256_set1_epi8(15)
#define HI(v) (_mm256_srli_epi16(v, 4) & M15)
u8 mul(u8 a, u8 b) { u8 p = 0; F(i, 8) { p ^= a & -(b >> i & 1); a = a << 1 ^ (a >> 7) * 0x1d; } return p; }
u8 nib[16], AL T[256][16], AL left[N][R], AL right[N / 2][C], AL want[R][C], AL got[R][C], AL gotT[C][R];

// What the product does. Strides let Strassen's step use it.
void shuffles(u8 *t, int ts, u8 *l, int ls, u8 *r, int rs, int rows, int cols, int n) {
	static u8 AL p[128][128];
	for (int i0 = 0; i0 < n; i0 += 128) for (int c = 0; c < cols; c += 128) {
		F(i, 64) U(k, 4) { V v = LD(r + (i0 / 2 + i) * rs + c + 32 * k); ST(p[2 * i] + 32 * k, v & M15); ST(p[2 * i + 1] + 32 * k, HI(v)); }
		for (int row = 0; row < rows; row += 2) {
			V a[2][4] = {0}; u8 *f = l + i0 * ls + row;
			F(i, 128) { V x = BC(T[f[0]]), y = BC(T[f[1]]); f += ls; U(k, 4) { V v = LD(p[i] + 32 * k); a[0][k] ^= SH(x, v); a[1][k] ^= SH(y, v); } }
			U(j, 2) U(k, 4) { u8 *q = t + (row + j) * ts + c + 32 * k; ST(q, LD(q) ^ a[j][k]); }
		}
	}
}
void plainShuffles(void) { shuffles(got[0], C, left[0], R, right[0], C, R, C, N); }

void sum(u8 *d, int ds, u8 *a, int as, u8 *b, int bs, int h, int w) { F(i, h) for (int k = 0; k < w; k += 32) ST(d + i * ds + k, LD(a + i * as + k) ^ LD(b + i * bs + k)); }
void strassen(void) {
	enum { r = R / 2, c = C / 2, n = N / 2 };
	static u8 AL l[n][r], AL x[n / 2][c], AL m[r][c];
	static const signed char s[7][6] = {{0,3,0,3,0,3},{2,3,0,-1,2,3},{0,-1,1,3,1,3},{3,-1,2,0,0,2},{0,1,3,-1,0,1},{2,0,0,1,3,-1},{1,3,2,3,0,-1}};
#define A(q) &left[(q) % 2 * n][(q) / 2 * r]
#define B(q) &right[(q) / 2 * n / 2][(q) % 2 * c]
#define G(q) &got[(q) / 2 * r][(q) % 2 * c]
	F(k, 7) {
		const signed char *q = s[k];
		u8 *a = A(q[0]), *b = B(q[2]); int as = R, bs = C;
		if (q[1] >= 0) { sum(l[0], r, a, R, A(q[1]), R, n, r); a = l[0], as = r; }
		if (q[3] >= 0) { sum(x[0], c, b, C, B(q[3]), C, n / 2, c); b = x[0], bs = c; }
		if (q[5] < 0) { shuffles(G(q[4]), C, a, as, b, bs, r, c, n); continue; }
		memset(m, 0, sizeof m);
		shuffles(m[0], c, a, as, b, bs, r, c, n);
		F(j, 2) sum(G(q[4 + j]), C, G(q[4 + j]), C, m[0], c, r, c);
	}
}

static inline V twice(V v) { return _mm256_add_epi8(v, v) ^ (_mm256_cmpgt_epi8((V){0}, v) & _mm256_set1_epi8(0x1d)); }
u8 AL W[2][16];
static inline V omega(V v) { return SH(BC(W[0]), v & M15) ^ SH(BC(W[1]), HI(v)); }
// The multiples of one payload, by each nibble, or of two payloads, by each byte. The table is cell by cell.
static inline void multiples(V (*m)[6], int i, int bits) {
	V b[6];
	F(bit, bits) {
		U(k, 6) b[k] = bit % 4 ? omega(b[k]) : LD(left[i + bit / 4] + 32 * k);
		F(j, 1 << bit) U(k, 6) m[j | 1 << bit][k] = m[j][k] ^ b[k];
	}
}
void byNibble(void) {
	static V m[8][16][6];
	for (int i = 0; i < N; i += 8) {
		F(j, 8) multiples(m[j], i + j, 4);
		F(c, C) {
			V a[6]; U(k, 6) a[k] = LD(gotT[c] + 32 * k);
			U(j, 8) { V *e = m[j][right[(i + j) / 2][c] >> j % 2 * 4 & 15]; U(k, 6) { a[k] ^= e[k]; asm("" : "+x"(a[k])); } }
			U(k, 6) ST(gotT[c] + 32 * k, a[k]);
		}
	}
}
void byByte(void) {
	static V m[4][256][6];
	for (int i = 0; i < N; i += 8) {
		F(j, 4) multiples(m[j], i + 2 * j, 8);
		F(c, C) U(k, 6) { V a = LD(gotT[c] + 32 * k); U(j, 4) a ^= m[j][right[i / 2 + j][c]][k]; ST(gotT[c] + 32 * k, a); }
	}
}

// Karatsuba over GF(4): three products of two bits by four, and four of those in one shuffle.
u8 four[4], AL split[3][16], part[3][256], AL join[3][16], AL K[2][256][16];
void prepare(void) {
	u8 theta = nib[2], g = mul(mul(theta, theta), mul(mul(theta, theta), theta)), e[16], index[256];
	four[1] = 1, four[2] = g, four[3] = g ^ 1;
	F(a, 16) index[e[a] = four[a & 3] ^ mul(four[a >> 2], 2)] = a;
	F(a, 16) F(b, 16) { u8 l = e[a] ^ mul(e[b], theta); part[0][l] = a, part[1][l] = b, part[2][l] = a ^ b; }
	F(a, 4) F(b, 4) F(n, 16) if (nib[n] == (four[a] ^ mul(four[b], theta))) split[0][n] = a, split[1][n] = b, split[2][n] = a ^ b;
	F(a, 16) join[0][a] = mul(e[a], 1 ^ theta), join[1][a] = mul(e[a], mul(theta, 1 ^ theta)), join[2][a] = mul(e[a], theta);
	F(h, 2) F(l, 256) F(n, 16) { u8 f = four[n >> 2 * h & 3]; K[h][l][n] = index[mul(e[l & 15], f)] | index[mul(e[l >> 4], f)] << 4; }
}
void karatsuba(void) {
	static u8 AL p[128][128]; static __m128i t[R / 4][128][2];
	F(s, 3) {
		u8 *P = part[s];
		F(i, 128) F(row, R / 2) { u8 *a = &left[2 * i][2 * row], *b = a + R;
			t[row / 2][i][row % 2] = *(__m128i *)K[0][P[a[0]] | P[a[1]] << 4] ^ *(__m128i *)K[1][P[b[0]] | P[b[1]] << 4]; }
		V lo = BC(split[s]), hi = _mm256_slli_epi16(lo, 2);
		for (int c = 0; c < C; c += 128) {
			F(i, 128) U(k, 4) { V v = LD(right[i] + c + 32 * k); ST(p[i] + 32 * k, SH(lo, v & M15) | SH(hi, HI(v))); }
			F(row, R / 4) {
				V a[2][4] = {0};
				F(i, 128) { V x = BC(&t[row][i][0]), y = BC(&t[row][i][1]); U(k, 4) { V v = LD(p[i] + 32 * k); a[0][k] ^= SH(x, v); a[1][k] ^= SH(y, v); } }
				U(j, 2) U(k, 4) { u8 *q = &got[4 * row + 2 * j][c + 32 * k]; V J = BC(join[s]);
					ST(q, LD(q) ^ SH(J, a[j][k] & M15)); ST(q + C, LD(q + C) ^ SH(J, HI(a[j][k]))); }
			}
		}
	}
}

double now(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
int main(void) {
	F(n, 16) F(b, 4) nib[n] ^= (n >> b & 1) * (u8[]){1, 0x98, 0x4e, 0x0a}[b];
	F(c, 256) F(n, 16) T[c][n] = mul(c, nib[n]);
	F(n, 16) W[0][n] = mul(0x98, n), W[1][n] = mul(0x98, n << 4);
	prepare();
	F(i, N) { F(r, R) left[i][r] = rand(); F(c, C) right[i / 2][c] = rand(); }
	F(i, N) F(r, R) F(c, C) want[r][c] ^= T[left[i][r]][right[i / 2][c] >> i % 2 * 4 & 15];
	struct { char *name; void (*f)(void); } k[] = {{"shuffles", plainShuffles}, {"Strassen", strassen}, {"Karatsuba", karatsuba}, {"by nibble", byNibble}, {"by byte", byByte}};
	F(run, 3) F(i, 5) {
		memset(got, 0, sizeof got), memset(gotT, 0, sizeof gotT);
		double t = now(); F(j, 201) k[i].f(); t = (now() - t) / 201;
		int wrong = 0; F(r, R) F(c, C) wrong += (got[r][c] ^ gotT[c][r]) != want[r][c];
		printf("%-10s %4.0f G/s, %d wrong\n", k[i].name, 1e-9 * R * C * N / t, wrong);
	}
}
