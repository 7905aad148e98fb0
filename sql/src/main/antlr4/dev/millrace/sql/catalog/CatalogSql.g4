// The SELECTs that PostgreSQL's clients send to its system catalogs. Some of it, such as arrays, is parsed only to be
// skipped, since it stands in queries on catalogs that are always empty here.
grammar CatalogSql;

options { caseInsensitive = true; }

statement : query EOF ;

query
    : select (union select)* ('ORDER' 'BY' sortKey (',' sortKey)*)? ('LIMIT' limit=expr)? ('OFFSET' offset=expr)?
    ;

union : 'UNION' 'ALL'? ;

select
    : 'SELECT' distinct='DISTINCT'? item (',' item)* ('FROM' from (',' from)*)?
      ('WHERE' where=expr)? ('GROUP' 'BY' keys=exprs)? ('HAVING' having=expr)?
    ;

item : (name '.')? star='*' | expr ('AS' label=~EOF | bare=name)? ;

sortKey : expr ('ASC' | descending='DESC')? ;

from : relation join* ;

join : ('INNER' | 'CROSS' | left='LEFT' 'OUTER'?)? 'JOIN' relation ('ON' expr)? ;

relation
    : (path | call | '(' query ')') ('WITH' 'ORDINALITY')? ('AS'? alias=name ('(' name (',' name)* ')')?)?
    ;

exprs : expr (',' expr)* ;

expr
    : (INTEGER | STRING | 'TRUE' | 'FALSE' | 'NULL')                                      # literal
    | 'CASE' subject=expr? ('WHEN' when+=expr 'THEN' then+=expr)+ ('ELSE' otherwise=expr)? 'END' # choice
    | 'CAST' '(' expr 'AS' type ')'                                                       # cast
    | 'ARRAY' ('(' query ')' | '[' exprs? ']')                                            # array
    | exists='EXISTS'? '(' query ')'                                                      # subquery
    | '(' expr ')' ('.' field=name)?                                                      # parenthesized
    | call                                                                                # function
    | path                                                                                # reference
    | expr '[' expr ']'                                                                   # subscript
    | expr '::' type                                                                      # postfixCast
    | expr 'COLLATE' path                                                                 # collated
    | '-' expr                                                                            # negative
    | expr symbol=('*' | '/' | '%') expr                                                  # binary
    | expr symbol=('+' | '-') expr                                                        # binary
    | expr symbol=INFIX expr                                                              # infix
    | expr 'ESCAPE' STRING                                                                # escaped
    | expr not='NOT'? symbol=('LIKE' | 'ILIKE' | '~~') expr                               # like
    | expr not='NOT'? 'IN' '(' (query | exprs) ')'                                        # in
    | expr symbol=('=' | COMPARISON) quantifier=('ANY' | 'ALL') '(' expr ')'              # quantified
    | expr symbol=('=' | COMPARISON) expr                                                 # binary
    | expr 'IS' not='NOT'? truth=('NULL' | 'TRUE' | 'FALSE')                              # truth
    | 'NOT' expr                                                                          # negation
    | expr symbol='AND' expr                                                              # binary
    | expr symbol='OR' expr                                                               # binary
    ;

call
    : path '(' ('BOTH' STRING 'FROM')?
      (star='*' | distinct='DISTINCT'? exprs ('ORDER' 'BY' sortKey (',' sortKey)*)?)? ')' over?
    ;

over : 'OVER' '(' ('PARTITION' 'BY' exprs)? ('ORDER' 'BY' sortKey (',' sortKey)*)? ')' ;

type : path ('(' INTEGER ')')? ('[' ']')? ;

path : name ('.' name)* ;

name : IDENTIFIER | QUOTED_NAME ;

STRING : 'E'? '\'' (~'\'' | '\'\'')* '\'' ;
IDENTIFIER : [A-Z_] [A-Z_0-9]* ;
QUOTED_NAME : '"' (~'"' | '""')+ '"' ;
INTEGER : [0-9]+ ;
INFIX : '||' | '&' | '!'? '~' '*'? ;
COMPARISON : '<>' | '!=' | '<' | '<=' | '>' | '>=' ;
SPACE : ([ \t\r\n\f]+ | '--' ~[\r\n]* | '/*' .*? '*/') -> skip ;
STRAY : . ;
